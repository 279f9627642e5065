"""A confirmation that drops overwrites marks their files, and gives up the undo states of the lost period, also if it
elects a former leader that was paused, and has appended a command in its old term after it was resumed.

With --control, the leader is not resumed.
"""
# Properties: seconds=40 needs=loop
import errno
import signal
import time

from harness import (IS_CONTROL, MIB, Cluster, format_set, list_local_ports, make_directory_on_set, read_file,
                     remove_host_marks, require, require_timing, require_within, run_command, run_test, set_drop_rules)
from harness.restored_disk import take_snapshot

FILE_SIZE = 4 * MIB
OLD_CONTENT, NEW_CONTENT = b"o" * FILE_SIZE, b"n" * FILE_SIZE


def count_wrong_snapshot_files(mount_point, paths):
    wrong_count = 0
    for path in paths:
        try:
            wrong_count += read_file(mount_point + path) != NEW_CONTENT
        except OSError as error:
            require(error.errno in (errno.ESTALE, errno.EIO), f"the snapshot's {path} gave {error}")
    return wrong_count


def check_files():
    cluster = Cluster("60s", capacity="256MiB")
    for name in ("s4", "s5", "s6"):
        cluster.create_disk(name, 384)
    cluster.create_volume(3)
    cluster.run_checked("add-servers", *cluster.start_servers(3))
    cluster.run_checked("rebalance", "wait")
    cluster.run_checked("rebalance", "pause")
    client = cluster.connect_client(raises_errors=True)
    directory = make_directory_on_set(cluster, client, "directory", 1)
    paths = [f"{directory}/table{index}" for index in range(8)]
    for path in paths:
        client.publish_file(path, OLD_CONTENT)
    cluster.run_checked("project", "set", "/", "--undo-window", "1h")
    cluster.run_checked("fsck", "--require-all-replicas")
    leader = cluster[cluster.get_leader(2)]
    restored, absent = (cluster[name] for name in cluster.list_members(2) if name != leader.name)

    # A running configuration store would record the member's progress, and so detect the rollback.
    cluster.stop_nodes(*(node.name for node in cluster.list_store_members()))
    take_snapshot(cluster.disks[restored.name])
    time.sleep(1)
    # A paused virtual machine receives no packet, so its sockets hold no entry of the next term.
    ports = format_set({str(leader.port), *list_local_ports(leader.process.pid)})
    set_drop_rules(f"tcp dport {ports}", f"meta skgid {leader.port}")
    leader.process.send_signal(signal.SIGSTOP)
    for path in paths:
        client.write_file(path, NEW_CONTENT)
    client.disconnect()
    time.sleep(11 - time.time() % 10)
    lost_time = int(time.time()) // 10 * 10  # The end of the first epoch that has all overwrites.
    time.sleep(1)
    if not IS_CONTROL:
        leader.process.send_signal(signal.SIGCONT)
    time.sleep(3)

    cluster.stop_nodes(leader.name, *cluster.nodes)
    set_drop_rules()
    remove_host_marks()
    run_command("mount", "-o", "loop", cluster.disks[restored.name] + ".snapshot", cluster.disks[restored.name])
    for node in cluster.nodes.values():
        if node is not absent:
            node.start()

    def confirm_disks():
        output = cluster.run_admin("confirm-disks", "--accept-data-loss", is_quiet=True).stdout
        require_timing("rolled-back" not in output, "the store has a later mark of the restored disk")
        return (cluster.get_set(2) or {}).get("leader") in (restored.name, leader.name)

    require_within(confirm_disks, 120, "an election after the confirmation")
    client = cluster.connect_client()
    client.read_file(paths[0])  # Waits for the end of the recovery.
    verdict = cluster.run_admin("fsck", is_quiet=True).stdout.splitlines()[-1]
    client = cluster.connect_client()
    contents = [client.read_file(path, FILE_SIZE) for path in paths]
    require_timing(contents.count(NEW_CONTENT) < len(paths), "the confirmed members have every overwrite")
    problems = []
    if mixed_count := sum(content not in (-errno.EIO, OLD_CONTENT, NEW_CONTENT) for content in contents):
        problems.append(f"{mixed_count} of {len(paths)} files mix two versions, and fsck printed: {verdict}")
    if wrong_count := count_wrong_snapshot_files(cluster.mount_volume(options=f"at=@{lost_time}"), paths):
        problems.append(f"{wrong_count} files of the undo state have wrong content")
    return problems


run_test(check_files)
