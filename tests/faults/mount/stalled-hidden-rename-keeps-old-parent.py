""".. must lead to the new parent once other mounts see a rename, although its caller does not run after the reply.

The caller is outside the mount's PID namespace. With --control it shares that namespace.
"""
# Properties: seconds=15 timeout=200
import concurrent.futures
import os
import signal
import time

from harness import IS_CONTROL, LocalCluster, require_timing, require_within, run_test
from harness.stalled_call import StalledCall

STALL_SECONDS = 6  # Longer than DirectoryMover::kMoveTimeout.


def check_parent():
    cluster = LocalCluster(3)
    local = cluster.mount_volume(prefix=[] if IS_CONTROL else ["unshare", "-p", "-f"])
    remote, stopped_mount = cluster.mount_volume(), cluster.add_mount()
    for path in ("old/job", "new"):
        os.makedirs(f"{remote}/{path}")
    parent_names = {os.stat(f"{remote}/{name}").st_ino: name for name in ("old", "new")}
    directory = os.open(local + "/old/job", os.O_RDONLY)
    rename = StalledCall(os.rename, local + "/old/job", local + "/new/job")
    os.listdir(stopped_mount.path + "/old/job")  # The reply to the rename waits for this mount.
    os.kill(stopped_mount.process_id, signal.SIGSTOP)
    rename.start_call(b"fuse_rename")
    with rename.stall_process():
        os.kill(stopped_mount.process_id, signal.SIGCONT)
        require_within(lambda: os.path.exists(remote + "/new/job"), 60, "another mount sees the rename")
        time.sleep(STALL_SECONDS)
        lookup = concurrent.futures.ThreadPoolExecutor().submit(os.stat, "..", dir_fd=directory)
        concurrent.futures.wait([lookup], 3)
    rename.wait_for_success()
    require_timing(not lookup.exception(), f"the lookup preceded the mount's timeout: {lookup.exception()}")
    parent_name = parent_names[lookup.result().st_ino]
    return parent_name != "new" and f".. led to the {parent_name} parent after another mount had seen the rename"


run_test(check_parent)
