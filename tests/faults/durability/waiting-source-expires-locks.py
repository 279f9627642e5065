"""Live clients keep their locks and open unlinked files while the confirmed source of an unrecorded move waits for its
check.

Promise: locks "survive failover, migration and a restart of all servers" (F9), and an open unlinked file stays usable
(F4). After a confirmation that has dropped nothing, "Clients continue" (docs/recovery.md).

Trigger: just after a takeover, the hosts of the source and of the store fail. A mount with a lock is cut off during the
takeover, for under 2 s. The source is confirmed, and the store returns 45 s later. With --control, the source is
confirmed only then.
"""
# Properties: seconds=90
import concurrent.futures
import ctypes
import errno
import fcntl
import os
import subprocess
import sys
import time

from harness import (IS_CONTROL, Cluster, log, make_directory_on_set, publish_files, remove_host_marks, require,
                     require_within, run_test)

CLIENT_COUNT, OUTAGE_SECONDS = 16, 45
HOLDER_SCRIPT = """
import fcntl, os, sys
locked, unlinked = (os.open(sys.argv[1] + suffix, os.O_RDWR | os.O_CREAT) for suffix in ("", ".scratch"))
fcntl.flock(locked, fcntl.LOCK_EX)
fcntl.lockf(locked, fcntl.LOCK_EX)
os.write(unlinked, b"content")
os.unlink(sys.argv[1] + ".scratch")
os.fsync(unlinked)
print(flush=True)
input()
print(os.pread(unlinked, 7, 0))
"""


def confirm_members(cluster, nodes):
    for node in nodes:
        remove_host_marks(node.data_directory)
        node.start()

    def try_confirmation():
        cluster.run_admin("confirm-disks", "--accept-data-loss", is_quiet=True)
        return any("elected without proof" in node.read_log() for node in nodes)

    require_within(try_confirmation, 60, "an election after the confirmation")


def check_locks():
    cluster = Cluster("5m")
    cluster.create_volume(6)
    destination_id = cluster.locate_path("/")["inode"]["set_id"]
    source_id = 3 - destination_id
    source_nodes = [cluster[name] for name in cluster.list_members(source_id)]
    stopped_member = cluster[cluster.list_members(destination_id)[-1]]
    other_client, holders = cluster.connect_client(), [cluster.connect_client() for _ in range(CLIENT_COUNT)]
    library, directory = other_client.library, make_directory_on_set(cluster, other_client, "directory", source_id)
    paths, locked_files, unlinked_files = [f"{directory}/{index}" for index in range(CLIENT_COUNT)], [], []
    publish_files(other_client, paths)
    for holder, path in zip(holders, paths):
        locked_files.append(holder.open_file(path, os.O_RDWR))
        require(library.lock_file(locked_files[-1], fcntl.F_WRLCK, 0) == 0, "a free lock was refused")
        require(holder.publish_file(path + ".scratch", b"content") == 0, "shoal_publish failed")
        unlinked_files.append(holder.open_file(path + ".scratch", os.O_RDWR))
        require(holder.unlink(path + ".scratch") == 0, "shoal_unlink failed")
        time.sleep(0.2)  # Spreads the renewals over their period.
    mount = cluster.get_mount(cluster.mount_volume(options="rw,allow_other"))
    holder = subprocess.Popen([sys.executable, "-c", HOLDER_SCRIPT, mount.path + paths[0] + ".lock"],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    holder.stdout.readline()
    cluster.run_checked("rebalance", "limit", "64KiB")
    cluster.run_checked("drain-set", source_id)
    cluster.wait_for_move_start()
    mount.start_partition()
    stopped_member.stop()  # The move then stays unrecorded.
    require_within(lambda: cluster.locate_path(directory)["inode"]["set_id"] == destination_id, 30, "the takeover")
    other_files = [other_client.open_file(paths[0] + ".lock", os.O_RDWR)]
    # The root's set can resolve the whole path, so only this request makes the client learn of the move.
    require(library.lock_file(other_files[0], fcntl.F_WRLCK, 0) == -errno.EAGAIN, "the held lock was not refused")
    cluster.stop_nodes(*(node.name for node in source_nodes + cluster.list_store_members()))
    stopped_member.start()
    mount.end_partition()
    if not IS_CONTROL:
        confirm_members(cluster, source_nodes[1:])
    time.sleep(OUTAGE_SECONDS)
    granted_count = sum(library.lock_file(file, fcntl.F_WRLCK, 0) == 0 for file in other_files)
    if IS_CONTROL:
        confirm_members(cluster, source_nodes[1:])
    for node in [source_nodes[0], *cluster.list_store_members()]:
        node.start()
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        results = executor.map(lambda file: library.pread(file, ctypes.create_string_buffer(7), 7, 0), unlinked_files)
        errors = [errno.errorcode[-result] for result in results if result < 0]
    log("the mount reads", holder.communicate("\n")[0])
    log(outcome := f"another client got {granted_count} locks, and {len(errors)} unlinked files give {set(errors)}")
    return bool(granted_count or errors) and outcome


run_test(check_locks)
