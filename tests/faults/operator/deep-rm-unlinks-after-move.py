"""`shoal rm -r` removes no file after its directory has left the tree, also if that is 66 levels above the file.

Promise: `rm` spares the rest of a directory that has left the tree (T6), and a snapshot is a state of the volume (U2).

Trigger: the command's link to the set of a distant ancestor stalls for about a second during the unlink. Another client
moves an ancestor out of the tree, and a snapshot follows. If the snapshot has the file at its new path, the live volume
must keep it. With --control, the file is 3 levels below the moved directory.
"""
# Properties: seconds=90
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    IS_CONTROL,
    SHOAL,
    Cluster,
    format_set,
    log,
    require,
    require_within,
    run_shoal,
    run_test,
    set_drop_rules,
)

REMOVAL_GROUP_ID = 50000
DEPTH = 3 if IS_CONTROL else 66


def create_directory(cluster, client, path, set_id):
    for index in range(200):
        require(client.mkdir(candidate := f"{path}{index}", 0o755) == 0, f"shoal_mkdir of {candidate} failed")
        if cluster.locate_path(candidate)["inode"]["set_id"] == set_id:
            return candidate
        client.rmdir(candidate)
    require(False, f"no directory was placed on {set_id=}")


def sleep_until(wall_time):
    time.sleep(max(wall_time - time.time(), 0))


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(9)
    cluster.run_checked("rebalance", "pause")
    client = cluster.connect_client()
    main_id = cluster.locate_path("/")["inode"]["set_id"]
    ancestor_id, inode_id = sorted({1, 2, 3} - {main_id})
    kept_parent = kept = create_directory(cluster, client, "/kept", main_id)
    for _ in range(DEPTH):
        kept_parent = create_directory(cluster, client, kept_parent + "/d", main_id)
    other = create_directory(cluster, client, "/other", inode_id)
    inode_nodes = [cluster[name] for name in cluster.list_members(inode_id)]
    ancestor_ports = format_set(cluster[name].port for name in cluster.list_members(ancestor_id))

    for index in range(4):
        tree = create_directory(cluster, client, f"/tree{index}-", main_id)
        ancestor = create_directory(cluster, client, tree + "/ancestor", ancestor_id)
        moved = create_directory(cluster, client, ancestor + "/middle", main_id) + "/moved"
        require(client.rename(kept, moved, 0) == 0, "the directory cannot be moved into the tree")
        parent = moved + kept_parent.removeprefix(kept)
        for path in (parent + "/local", other + "/remote"):
            require(client.publish_file(path, b"content") == 0, f"shoal_publish of {path} failed")
        require(client.rename(other + "/remote", parent + "/remote", 0) == 0, "shoal_rename of the file failed")
        # A snapshot is the state at the next multiple of 10 s.
        snapshot_time = (time.time() + 6) // 10 * 10 + 10
        sleep_until(snapshot_time - 6)
        snapshot = ThreadPoolExecutor(1).submit(cluster.run_checked, "snapshot", "create", "/", f"moved{index}")
        sleep_until(snapshot_time - 2.5)
        # The pause holds the second unlink back until the walk has finished.
        for node in inode_nodes:
            node.process.send_signal(signal.SIGSTOP)
        command = [SHOAL, "rm", "-r", "--config", cluster.client_config, "shoal:" + tree]
        removal = subprocess.Popen(command, group=REMOVAL_GROUP_ID, stderr=subprocess.DEVNULL)
        require_within(lambda: client.read_file(parent + "/local") != b"content", 30, "the first unlink")
        set_drop_rules(f"meta skgid {REMOVAL_GROUP_ID} tcp dport {ancestor_ports}")
        sleep_until(snapshot_time - 0.9 - 0.1 * index)
        for node in inode_nodes:
            node.process.send_signal(signal.SIGCONT)
        require(client.stat_path(other)[0] == 0, "the paused set does not answer")
        sleep_until(snapshot_time - 0.25)
        require(client.rename(moved, kept, 0) == 0, "shoal_rename of the directory failed")
        sleep_until(snapshot_time + 0.1)
        set_drop_rules()
        removal.wait(60)
        snapshot.result()
        search = ["--config", cluster.client_config, "shoal:" + kept, f"--snapshot=moved{index}"]
        was_present = "remote" in run_shoal("find", *search, check=False).stdout
        is_present = client.read_file(kept_parent + "/remote") == b"content"
        log(f"after the move had returned, {was_present=}; after the command, {is_present=}")
        if was_present and not is_present:
            return "a file that was in the moved directory after the move had returned was removed later"
    return None


run_test(check_promise)
