"""Another mount renames the working directory while the kernel has its old parent locked.

With --hidden-caller the caller is outside the mount's PID namespace, and uses the new path. With --control nothing
is locked.
"""
# Properties: seconds=15 timeout=200 variant=hidden-caller
import concurrent.futures
import os
import sys

from harness import IS_CONTROL, DirectoryLock, LocalCluster, get_call_result, run_test

IS_HIDDEN = "--hidden-caller" in sys.argv


def test_move():
    cluster = LocalCluster(3)
    remote = cluster.mount_volume("remote")
    local = cluster.mount_volume("local", prefix=["unshare", "-p", "-f"] if IS_HIDDEN else [])
    os.makedirs(remote + "/old/job")
    os.chdir(local + "/old/job")
    if not IS_CONTROL:
        DirectoryLock(cluster, local + "/old").acquire()
    os.rename(remote + "/old/job", remote + "/job")
    if IS_HIDDEN:
        result = get_call_result(os.listdir, local + "/job")
        return result != "success" and f"listing the new path gave {result}"
    lookup = concurrent.futures.ThreadPoolExecutor().submit(os.stat, "..")
    return bool(concurrent.futures.wait([lookup], 5).not_done) and "the lookup of .. is still blocked after 5 s"


run_test(test_move)
