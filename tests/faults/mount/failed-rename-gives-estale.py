"""A rename must give ENOENT, not ESTALE, if another mount removes its source or its destination's directory.

With --hidden-caller the caller is outside its mount's PID namespace. With --control that mount makes the removals.
"""
# Properties: seconds=12 variant=hidden-caller
import collections
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, LocalCluster, get_call_result, run_test, write_file

RACE_DURATION_SECONDS = 6


def create_and_remove(path, deadline):
    while time.monotonic() < deadline:
        get_call_result(os.mknod, path)
        get_call_result(os.unlink, path)


def check_renames():
    cluster = LocalCluster(3)
    local = cluster.mount_volume(prefix=["unshare", "-p", "-f"] if "--hidden-caller" in sys.argv else [])
    remote = local if IS_CONTROL else cluster.mount_volume()
    write_file(local + "/file", b"")
    os.mkdir(local + "/archive")
    archive = os.open(local + "/archive", os.O_RDONLY)
    os.rmdir(remote + "/archive")
    if (result := get_call_result(lambda: os.rename(local + "/file", "file", dst_dir_fd=archive))) != "ENOENT":
        return f"a rename into a removed directory gave {result}"

    result_counts = collections.Counter()
    deadline = time.monotonic() + RACE_DURATION_SECONDS
    with ThreadPoolExecutor() as executor:
        for _ in range(2):
            executor.submit(create_and_remove, remote + "/source", deadline)
        while time.monotonic() < deadline:
            with open(local + "/file", "rb"):
                result_counts[get_call_result(os.rename, local + "/source", local + "/file")] += 1
    return bool(result_counts.keys() - {"success", "ENOENT"}) and f"renames onto an open file gave {result_counts}"


run_test(check_renames)
