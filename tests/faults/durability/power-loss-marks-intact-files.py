"""All servers of a loaded cluster lose power, and the store and set 2 have torn last frames. One `confirm-disks` must
suffice, no file may give EIO, and a new mount must read every acknowledged write.
With --late, the command follows after set 1 has ended the unfinished writes. With --recovery, the store is confirmed
first, and a requested recovery covers the confirmed set. --late-recovery combines both.
"""
# Properties: seconds=30 variant=late,recovery,late-recovery variant_seconds=90
import fcntl
import itertools
import os
import signal
import sys
import threading
import time

from harness import (
    MIB,
    Cluster,
    log,
    make_content,
    make_directory_on_set,
    remove_host_marks,
    require,
    require_within,
    run_test,
    signal_processes,
    start_thread,
    wait_until,
)
from harness.torn_frames import append_torn_frame

WRITE_SIZE = 30_000
STRIDES = dict(sequential=WRITE_SIZE, append=WRITE_SIZE) | dict.fromkeys(
    ["sparse", "allocated", "truncated", "locked"], MIB // 3
)


def write_repeatedly(path, kind, offsets):
    """Appends the offset of each acknowledged write to `offsets`."""
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | (os.O_APPEND if kind == "append" else 0))
        os.ftruncate(descriptor, 1024 * MIB if kind in ("sparse", "locked") else MIB)
        if kind == "locked":
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        if kind == "allocated":
            os.posix_fallocate(descriptor, 0, 64 * MIB)
        for offset in itertools.count(MIB, STRIDES[kind]):
            os.pwrite(descriptor, make_content(str(offset), WRITE_SIZE), offset)
            os.fsync(descriptor)
            offsets.append(offset)
            if kind == "truncated":
                os.pwrite(descriptor, b"x" * 5000, offset + 2 * WRITE_SIZE)
                os.ftruncate(descriptor, offset + 2 * WRITE_SIZE - 1)
    except OSError as error:
        log(path, len(offsets), error)


def check_file(path, offsets):
    try:
        with open(path, "rb", buffering=0) as file:
            for offset in offsets:
                if os.pread(file.fileno(), WRITE_SIZE, offset) != make_content(str(offset), WRITE_SIZE):
                    return f"{path} has wrong content at {offset=}"
    except OSError as error:
        return f"{path} gives {error}"
    return None


def start_recovery(cluster):
    arguments = ["confirm-disks", "--accept-data-loss", "--only", "store"]
    require_within(lambda: cluster.run_admin(*arguments).returncode == 0, 60, "the confirmation of the store")
    start_thread(cluster.run_admin, "fsck", "--repair", "--force")
    require_within(lambda: cluster.get_status().get("health") == "recovering", 60, "the start of the recovery")


def check_files():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    client, mount = cluster.connect_client(), cluster.add_mount()
    directories = [make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2)]
    offsets = {f"{directory}/{kind}": [] for directory in directories for kind in STRIDES}
    torn_nodes = [*cluster.list_store_members(), *(cluster[name] for name in cluster.list_members(2))]
    threads = [
        threading.Thread(target=write_repeatedly, args=(mount.path + path, os.path.basename(path), file_offsets))
        for path, file_offsets in offsets.items()
    ]
    for thread in threads:
        thread.start()
    has_progress = wait_until(lambda: min(map(len, offsets.values())) >= 20, 60)
    # Set 2 stops first, so that set 1 has open writes whose data is missing.
    signal_processes([node.process.pid for node in torn_nodes], signal.SIGSTOP)
    time.sleep(0.1)
    cluster.stop_nodes(*cluster.nodes)
    mount.process.kill()
    for thread in threads:
        thread.join()
    require(has_progress, "a writer made no progress")
    remove_host_marks()
    for node in torn_nodes:
        append_torn_frame(node)
    for node in cluster.nodes.values():
        node.start()
    time.sleep(60 if {"--late", "--late-recovery"} & set(sys.argv) else 0)
    if {"--recovery", "--late-recovery"} & set(sys.argv):
        start_recovery(cluster)
    if not wait_until(lambda: cluster.run_admin("confirm-disks", "--accept-data-loss").returncode == 0, 60):
        return "confirm-disks does not succeed"
    if not cluster.wait_until_healthy():
        return f"the cluster is not healthy: {cluster.get_status().get('warnings')}"
    mount_path = cluster.mount_volume()
    failures = [failure for path in offsets if (failure := check_file(mount_path + path, offsets[path]))]
    return "; ".join(failures) or (cluster.run_admin("fsck").returncode != 0 and "fsck is not clean")


run_test(check_files)
