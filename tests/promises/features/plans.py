"""Starts a cluster and the workers, injects the faults, audits the volume and checks the records. run.py starts it."""
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time

import workloads
from clients import LIGHT_LOAD_PATH, RECORD_DIRECTORY, SHORT_TIMEOUT_CLIENTS, STOP_PATH, Record, connect_client
from clients import get_config_path, use_file
from harness import TEST_DIRECTORY, BridgedCluster, get_call_result, log, remove_host_marks, require, require_within
from harness import run_test
from harness.mount import Mount
from rules import WRITE_THROUGH_CLIENT, check_records, load_lines

MOUNT_NAMES = ["m0", "m1", "m2"]  # m2 is never killed, and never out of contact for long.
WRITER_NAMES = ["m0", "m1", "l0", WRITE_THROUGH_CLIENT]  # Long partitions cut these off.


class Cluster(BridgedCluster):
    def run_checked(self, *arguments):
        return super().run_checked(*arguments, *["--widening-threshold", 24] * (arguments[0] == "create-volume"))


class Run:
    def __init__(self):
        self.cluster, self.record = Cluster(9, capacity="3GiB"), Record("faults")
        self.mounts, self.workers, self.generation = {}, {}, 0
        self.cluster.run_checked("project", "create", "/history", "--undo-window", f"{workloads.UNDO_WINDOW_SECONDS}s")
        for name, limit in workloads.QUOTAS.items():
            self.cluster.run_checked("project", "create", "/" + name, "--max-" + name, limit)
        self.cluster.run_checked("project", "create", "/streams", "--max-bytes", "100GiB")
        self.cluster.write_client_config("5s", get_config_path(SHORT_TIMEOUT_CLIENTS[0]))
        client = connect_client("library")
        for path in ("/work", "/work/names", "/streams/0", "/streams/1", "/streams/2", "/streams/3"):
            client.change_path("mkdir", path, 0o755)
        content = workloads.make_blocks(0, workloads.BLOCK_COUNT, 0)
        for index in range(workloads.CACHED_FILE_COUNT):
            use_file(client, f"/work/cached{index}", workloads.CREATE_FLAGS,
                     lambda file: client.write_range(file, content, 0))

    def start_mount(self, name):
        self.generation += 1
        os.mkdir(path := f"{TEST_DIRECTORY}/{name}-{self.generation}")
        for child in ("work", "streams"):
            os.symlink(child, f"{path}/{child}")  # Once it is unmounted, calls give ELOOP instead of ENOENT.
        options = {WRITE_THROUGH_CLIENT: "write_through", "m2": "rw"}.get(name, "write_behind")
        self.mounts[name] = Mount(os.path.basename(path), get_config_path(name), options,
                                  self.cluster.get_command_prefix(name), None)
        os.symlink(path, TEST_DIRECTORY + "/link")
        os.rename(TEST_DIRECTORY + "/link", f"{TEST_DIRECTORY}/current-{name}")

    def start_worker(self, function, name, *client_names):
        prefix = self.cluster.get_command_prefix("l0") if "l0" in client_names else []
        with open(TEST_DIRECTORY + "/workers.log", "a") as output:
            self.workers[name] = subprocess.Popen(
                [*prefix, sys.executable, workloads.__file__, function, name, *client_names], stderr=output)

    def start_stream_workers(self):
        for index, name in enumerate([*WRITER_NAMES, "m0", "m1", "m2", "m3", "m3", "l1", "library"]):
            self.start_worker("write_streams", f"writer{self.generation}-{index}", name, "library")
        for index in range(8):
            self.start_worker("read_streams", f"reader{self.generation}-{index}", "m2", "library")
        for name in ("m2", "library"):
            self.start_worker("change_tree", f"tree{self.generation}-{name}", name)
        for index in range(2):
            self.start_worker("take_snapshots", f"snapshot{self.generation}-{index}")
        self.start_worker("read_stream_snapshots", f"view{self.generation}")

    def start_cache_workers(self):
        for index in range(workloads.CACHED_FILE_COUNT):
            self.start_worker("overwrite_blocks", f"cached{index}", "m2", "library", *["m1"] * (index == 0))
        for index, name in enumerate(["m0", "m0", "m1", "m1", "m2", "l0"]):
            self.start_worker("read_blocks", f"blocks{index}", name)
        for index in range(8):
            self.start_worker("compare_names", f"names{index}", *MOUNT_NAMES, "library")

    def start_load(self, plan):
        with contextlib.suppress(FileNotFoundError):
            os.unlink(STOP_PATH)
        for name in [*MOUNT_NAMES, "m3", WRITE_THROUGH_CLIENT]:
            self.start_mount(name)
        if plan != "caches":
            self.start_stream_workers()
        if plan != "recovery":
            self.start_cache_workers()
        if plan == "faults":
            self.start_worker("read_undo_window", "undo")
            for name in workloads.QUOTAS:
                self.start_worker("fill_quota", name, "m2", "library")

    def stop_load(self):
        open(STOP_PATH, "w").close()
        for name, process in self.workers.items():
            require(process.wait(150) == 0, f"the worker {name} has failed: see workers.log")
        self.workers.clear()

    def list_leaders(self):
        return [self.cluster[name] for set_id in self.cluster.get_sets() if (name := self.cluster.get_leader(set_id))]

    def get_store_leader(self):
        get_address = lambda: self.cluster.get_status().get("config_store", {}).get("leader")
        address = require_within(get_address, 60, "the store has a leader")
        return next(node for node in self.cluster.list_store_members() if node.address == address)

    def restart_nodes(self, nodes, delay=1.0, prepare_node=lambda node: None):
        self.cluster.stop_nodes(*(node.name for node in nodes))
        time.sleep(delay)
        for node in nodes:
            prepare_node(node)
            node.start()

    def pause_processes(self, processes, duration):
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        time.sleep(duration)
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def isolate_hosts(self, names, duration, other_names=None):
        self.cluster.set_partition(names, other_names or set(self.cluster.namespaces) - set(names))
        time.sleep(duration)
        self.cluster.set_drop_rules()

    def disturb_until_balanced(self):
        for _ in range(4):
            time.sleep(random.uniform(0.1, 1.5))
            self.restart_nodes([random.choice(self.list_leaders() + [self.get_store_leader()])], 0.5)
        require(self.cluster.wait_for_balance(150), "the rebalance has not finished")

    def inject_fault(self, name):
        log(name)
        start = time.time()
        silent_clients = FAULTS[name](self) or []
        require(self.cluster.wait_until_healthy(120), f"not healthy after {name}: {self.cluster.get_status()}")
        self.record.add_line(operation=name, start=start, end=time.time(), silent_clients=silent_clients)
        require(not (exit_codes := self.cluster.restart_exited_nodes()), f"nodes have exited: {exit_codes}")

    def audit_volume(self):
        """Reads every remaining stream and snapshot through new clients."""
        client, record = connect_client("library"), Record("read_streams.audit")
        lines = load_lines(RECORD_DIRECTORY, "write_streams")
        paths = {line["path"] for line in lines} - {line["path"] for line in lines if line["operation"] == "unlink"}
        missing_paths = set(paths)
        for path in paths:
            for suffix in ("", ".tmp"):
                if (read := workloads.read_stream(record, client, path, suffix, is_audit=True))["error"] == "EIO":
                    self.cluster.run_admin("fsck", "--accept", path + suffix, is_quiet=True)
                    read = workloads.read_stream(record, client, path, suffix, is_audit=True, was_suspect=True)
                if not read["error"]:
                    missing_paths.discard(path)
        lines, record = load_lines(RECORD_DIRECTORY, "take_snapshots"), Record("take_snapshots.audit")
        snapshots = {line["snapshot"] for line in lines if line["operation"] == "create" and not line["error"]}
        for snapshot in snapshots - {line["snapshot"] for line in lines if line["operation"] == "remove"}:
            workloads.read_snapshot(record, "audit", snapshot, is_audit=True)
        if any(line["operation"] == "loss" for line in load_lines(RECORD_DIRECTORY, "faults")):
            self.cluster.run_admin("fsck")
            self.cluster.run_admin("fsck", "--accept", "/")
            restore_lost_streams(client, missing_paths)
        elif any(line["operation"] == "revive_set" for line in load_lines(RECORD_DIRECTORY, "faults")):
            # A revival marks the projects of its set even without a loss.
            faults = json.loads(self.cluster.run_admin("fsck", "--json").stdout)["faults"]
            if {fault["kind"] for fault in faults} == {"suspect_project"}:
                self.cluster.run_admin("fsck", "--accept", "/")
        attributes = [client.get_attributes(f"/streams/{index}/{name}") for index in range(4)
                      for name in client.list_names(f"/streams/{index}")]
        # A loss can leave both names of a rename as hard links, which count once.
        byte_count = round(sum(-(-size // 4096) * 4096 / link_count for _, link_count, size in attributes))
        file_count = round(sum(1 / link_count for _, link_count, _ in attributes))
        Record("fill_quota.audit").run_call(
            lambda: workloads.run_json_command("project", "usage", "/streams"), operation="usage", project="streams",
            expected=dict(bytes=byte_count, files=file_count + 5))
        self.record.run_call(lambda: workloads.run_json_command("fsck", "--scrub", "--require-all-replicas"),
                             operation="fsck", silent_clients=[])


def restore_lost_streams(client, missing_paths):
    """Compares each file in /lost+found with the streams of `missing_paths`. Moves those of the project /streams back,
    since they still count towards its usage.
    """
    record = Record("read_lost_files.audit")
    for name in client.list_names("/lost+found") if "lost+found" in client.list_names("/") else []:
        workloads.read_lost_file(record, client, "/lost+found/" + name, missing_paths)
        result = get_call_result(client.change_path, "rename", "/lost+found/" + name, "/streams/0/" + name)
        require(result in ("success", "EXDEV"), f"the rename of /lost+found/{name} gave {result}")
        log(f"the rename of /lost+found/{name} gave {result}")


def kill_leaders(run):
    for _ in range(3):
        run.restart_nodes(run.list_leaders())
        run.cluster.wait_until_healthy()


def pause_leaders(run):
    for duration in (0.3, 0.8, 3):
        run.pause_processes([node.process for node in run.list_leaders()], duration)
        time.sleep(1)


def isolate_leaders(run):
    """Their clients still reach them, so a lease that outlasts the leadership would give an old answer."""
    for duration in (0.5, 1.5, 4):
        names = [node.name for node in run.list_leaders()]
        run.isolate_hosts(names, duration, set(run.cluster.nodes) - set(names))
        time.sleep(1)


def split_cluster(run):
    """The leaders and one mount are on one side, and everything else on the other."""
    for name in MOUNT_NAMES:
        run.isolate_hosts([name, *(node.name for node in run.list_leaders())], 2.5)
        time.sleep(2)


def interrupt_mounts(run):
    for _ in range(16):
        name, duration = random.choice(MOUNT_NAMES), random.choice([0.05, 0.2, 0.4, 0.9])
        if random.random() < 0.5:
            run.isolate_hosts([name], duration)
        else:
            run.pause_processes([run.mounts[name].process], duration)
        time.sleep(0.4)


def isolate_writers(run):
    run.isolate_hosts(WRITER_NAMES, 17)
    return WRITER_NAMES


def pause_writers_in_failover(run):
    run.mounts["m0"].process.send_signal(signal.SIGSTOP)
    run.cluster.set_partition(["m1", "l0"], run.cluster.nodes)
    run.restart_nodes(run.list_leaders(), 3)
    run.pause_processes([run.mounts["m0"].process], 17)
    run.cluster.set_drop_rules()
    return ["m0", "m1", "l0"]


def drop_replies_to_writers(run):
    """Their commits take effect, but they do not learn of it."""
    run.cluster.set_drop_rules(*(f"ip daddr {run.cluster.get_ip_address(name)}" for name in WRITER_NAMES))
    time.sleep(17)
    run.cluster.set_drop_rules()
    return WRITER_NAMES


def stop_majority(run):
    """The outage of one set outlasts the request_timeout of SHORT_TIMEOUT_CLIENTS."""
    for set_id in list(run.cluster.get_sets())[:2]:
        run.pause_processes([run.cluster[name].process for name in run.cluster.list_members(set_id)[1:]], 7)
        time.sleep(3)


def lower_quota(run):
    """Writes that are already buffered then exceed the limit."""
    for _ in range(2):
        run.cluster.run_checked("project", "set", "/streams", "--max-bytes", "1MiB")
        time.sleep(1)
        run.cluster.run_checked("project", "set", "/streams", "--max-bytes", "100GiB")
        time.sleep(1)


def kill_mount(run):
    run.mounts["m0"].process.kill()
    run.start_mount("m0")
    return ["m0"]


def wipe_leaders(run):
    run.restart_nodes([*run.list_leaders(), run.get_store_leader()], 0, lambda node: node.erase_disk())


def restore_old_disks(run):
    def restore_copy(node):
        shutil.rmtree(node.data_directory)
        os.rename(node.data_directory + ".old", node.data_directory)

    nodes = [*run.list_leaders(), run.get_store_leader()]
    run.restart_nodes(nodes, 0, lambda node: shutil.copytree(node.data_directory, node.data_directory + ".old"))
    run.cluster.wait_until_healthy()
    time.sleep(3)
    run.restart_nodes(nodes, 0, restore_copy)


def kill_all_servers(run):
    run.restart_nodes(list(run.cluster.nodes.values()))


def grow_volume(run):
    run.cluster.run_checked("add-servers", *run.cluster.start_servers(3))
    run.disturb_until_balanced()


def grow_beside_silent_writers(run):
    names = run.cluster.start_servers(3)
    run.cluster.set_partition(["m0", "l0"], run.cluster.nodes)
    run.cluster.run_checked("add-servers", *names)
    time.sleep(17)
    run.cluster.set_drop_rules()
    run.disturb_until_balanced()
    return ["m0", "l0"]


def drain_project_home(run):
    location = run.cluster.locate_path(random.choice(["/history", "/bytes"]))
    run.cluster.run_checked("drain-set", location["inode"]["set_id"])
    run.disturb_until_balanced()


def finish_recovery(run, may_mark_files=False):
    """Kills the configuration leader, which runs the recovery, and then replaces the evicted clients."""
    run.restart_nodes([run.get_store_leader()], 0.5)
    require(run.cluster.wait_until_healthy(150), f"the recovery has not finished: {run.cluster.get_status()}")
    run.stop_load()
    if may_mark_files:  # Later snapshots must be readable.
        for _ in range(2):  # The first may clear only the project's mark.
            run.cluster.run_admin("fsck", "--accept", "/history", is_quiet=True)
    run.start_load("recovery")
    time.sleep(6)
    return ["all"]


def confirm_disks(run):
    """Every host reboots, and each set's leader stays down. No disk is old, so nothing may be lost, and no
    client evicted.
    """
    absent_nodes = run.list_leaders()
    run.cluster.stop_nodes(*run.cluster.nodes)
    remove_host_marks()
    run.restart_nodes([node for node in run.cluster.nodes.values() if node not in absent_nodes])

    def confirm_sets():
        run.cluster.run_admin("confirm-disks", "--accept-data-loss", is_quiet=True)
        names = [item["leader"] for item in run.cluster.get_sets().values()]
        return names and all(name and run.cluster[name].is_running() for name in names)

    time.sleep(3)
    require_within(confirm_sets, 120, "the confirmed sets have leaders")
    run.restart_nodes(absent_nodes, 2)
    run.restart_nodes([run.get_store_leader()], 0.5)


def revive_set(run, is_survivor_lagging=False):
    set_id = random.choice([set_id for set_id, item in run.cluster.get_sets().items() if item["slot_count"]])
    leader, follower, survivor = (run.cluster[name] for name in run.cluster.list_members(set_id))
    start = time.time()
    if is_survivor_lagging:  # The comparison waits until the survivor has every change from before `start`.
        time.sleep(1)
        run.cluster.run_admin("fsck", "--require-all-replicas", is_quiet=True)  # Suspect files make it exit with 1.
    (survivor if is_survivor_lagging else follower).stop()
    time.sleep(4)  # Unless the survivor lags, each commit from now on needs it.
    run.cluster.stop_nodes(leader.name, follower.name)
    if is_survivor_lagging:
        run.record.add_line(operation="loss", start=start, end=time.time(), silent_clients=[])
    run.cluster.revive_set(set_id, survivor, [leader, follower])
    return finish_recovery(run, may_mark_files=True)


def repair_volume(run):
    run.cluster.run_admin("fsck", "--repair", "--force", is_quiet=True)
    return finish_recovery(run)


def revive_lagging_survivor(run):
    return revive_set(run, is_survivor_lagging=True)


PLANS = dict(
    faults=[lower_quota, kill_leaders, stop_majority, interrupt_mounts,
            isolate_writers, pause_leaders, grow_volume, isolate_leaders, kill_mount,
            pause_writers_in_failover, wipe_leaders, split_cluster, drain_project_home, drop_replies_to_writers,
            restore_old_disks, grow_beside_silent_writers, kill_all_servers],
    # Without streams, calls are fast enough to follow each other within a short lease.
    caches=[interrupt_mounts, kill_leaders, isolate_leaders, grow_volume, split_cluster, pause_leaders],
    recovery=[confirm_disks, grow_volume, revive_set, repair_volume, revive_lagging_survivor],
)
FAULTS = {function.__name__: function for functions in PLANS.values() for function in functions}


def run_plan(plan, *fault_names, is_light=False):
    if is_light:
        open(LIGHT_LOAD_PATH, "w").close()
    run = Run()
    try:
        run.start_load(plan)
        time.sleep(5)
        for name in fault_names or [function.__name__ for function in PLANS[plan]]:
            time.sleep(4)
            run.inject_fault(name)
        time.sleep(4)
        log("audit")
        run.stop_load()
        run.audit_volume()
    finally:
        if output_directory := os.environ.get("SHOAL_LOG_DIRECTORY"):
            shutil.copytree(RECORD_DIRECTORY, output_directory, dirs_exist_ok=True)
    return check_records(RECORD_DIRECTORY)


if __name__ == "__main__":
    run_test(run_plan, *sys.argv[1:])
