"""A directory's old name is looked up before this mount has followed its rename. A mount point is below it.

With --hidden-mount only a mount namespace without a process has that mount, and the lookup may give EINTR.
With --control the mount follows first.
"""
# Properties: seconds=15 timeout=200 variant=hidden-mount
import concurrent.futures
import os
import subprocess
import sys

from harness import IS_CONTROL, TEST_DIRECTORY, DirectoryLock, LocalCluster, get_call_result, require, run_test

IS_HIDDEN = "--hidden-mount" in sys.argv


def mount_in_namespace(mount_point, reference_type):
    """Returns a path of a new mount namespace, which only a reference of `reference_type` holds."""
    script = f"mount -t tmpfs results {mount_point} && echo && exec cat"
    if reference_type == "bind mount":
        os.mknod(file_path := TEST_DIRECTORY + "/namespace")
        script = f"unshare --mount={file_path} {script}"
    # The bind mount needs ascending namespace ids, which recent kernels issue only within one CPU.
    command = ["taskset", "-c", str(min(os.sched_getaffinity(0))), "unshare", "-m", "sh", "-c", script]
    holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(holder.stdout.readline(), "tmpfs was not mounted")
    if reference_type == "descriptor":
        descriptor = os.open(f"/proc/{holder.pid}/ns/mnt", os.O_RDONLY)
        holder.communicate()
        return f"/proc/{os.getpid()}/fd/{descriptor}"
    os.dup(holder.stdin.fileno())  # Keeps cat running.
    return f"/proc/{holder.pid}/" + ("ns/mnt" if reference_type == "process" else "root" + file_path)


def test_lookup(cluster, reference_type, starts_move):
    parent_name = f"case{len(cluster.mounts)}"
    remote, local = (f"{cluster.mount_volume()}/{parent_name}" for _ in range(2))
    os.makedirs(remote + "/old/job/output")
    namespace_path = mount_in_namespace(local + "/old/job/output", reference_type)
    lock = DirectoryLock(cluster, local + "/old")
    if not IS_CONTROL:
        lock.acquire()
    os.rename(remote + "/old/job", remote + "/job")
    if IS_CONTROL:
        os.chdir(local + "/job")
    executor = concurrent.futures.ThreadPoolExecutor(2)
    if starts_move:
        concurrent.futures.wait([executor.submit(os.stat, local + "/job")], 2)
    lookup = executor.submit(get_call_result, os.stat, local + "/old/job")
    concurrent.futures.wait([lookup], 10 if IS_HIDDEN else 60)
    lock.release()
    result = lookup.result()
    if b"\nresults " not in subprocess.check_output(["nsenter", f"--mount={namespace_path}", "cat", "/proc/mounts"]):
        return f"the mount below the directory was detached, {reference_type=}, {starts_move=}"
    return result not in (("ENOENT", "EINTR") if IS_HIDDEN else ("ENOENT",)) and f"stat of the old name gave {result}"


def list_violations():
    cluster = LocalCluster(3)
    cases = [("descriptor", False), ("descriptor", True), ("bind mount", False)] if IS_HIDDEN else [("process", False)]
    return list(filter(None, (test_lookup(cluster, *case) for case in cases)))


run_test(list_violations)
