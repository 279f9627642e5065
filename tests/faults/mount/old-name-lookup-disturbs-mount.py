"""A directory's old name is looked up before this mount has followed its rename. A mount point is below it.

With --hidden-mount only a mount namespace without a process has that mount. With --control the mount follows first.
"""
# Properties: seconds=15 timeout=200 variant=hidden-mount
import concurrent.futures
import os
import subprocess
import sys

from harness import IS_CONTROL, DirectoryLock, LocalCluster, get_call_result, require, run_test

IS_HIDDEN = "--hidden-mount" in sys.argv


def test_lookup():
    cluster = LocalCluster(3)
    remote, local = (cluster.mount_volume(name) for name in ("remote", "local"))
    os.makedirs(remote + "/old/job/output")
    command = ["unshare", "-m", "sh", "-c", f"mount -t tmpfs results {local}/old/job/output && echo && exec cat"]
    holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(holder.stdout.readline(), "tmpfs was not mounted")
    namespace = os.open(f"/proc/{holder.pid}/ns/mnt", os.O_RDONLY)
    if IS_HIDDEN:
        holder.communicate()
    lock = DirectoryLock(cluster, local + "/old")
    if not IS_CONTROL:
        lock.acquire()
    os.rename(remote + "/old/job", remote + "/job")
    if IS_CONTROL:
        os.chdir(local + "/job")
    lookup = concurrent.futures.ThreadPoolExecutor().submit(get_call_result, os.stat, local + "/old/job")
    concurrent.futures.wait([lookup], 10 if IS_HIDDEN else 60)
    lock.release()
    if lookup.result() != "ENOENT":
        return f"stat of the old name gave {lookup.result()}"
    mounts = subprocess.check_output(["nsenter", f"--mount=/proc/{os.getpid()}/fd/{namespace}", "cat", "/proc/mounts"])
    return b"\nresults " not in mounts and "the mount below the directory was detached"


run_test(test_lookup)
