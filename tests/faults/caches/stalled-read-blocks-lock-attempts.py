"""flock with LOCK_NB blocks for over 30 s if the holder's mount has read-ahead that waits for an unreachable set.

The holder has closed a duplicate of its descriptor, as each of its child processes does. With --closed, it has closed
the file, so the lock must be free. With --control, there is no partition.
"""

import fcntl
import os
import subprocess
import sys
import time

# Properties: seconds=20 timeout=170 variant=closed
from harness import (
    IS_CONTROL,
    MIB,
    BridgedCluster,
    get_call_result,
    make_directory_on_set,
    require,
    run_test,
    write_file,
)

IS_CLOSED = "--closed" in sys.argv
HOLDER = f"""
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
fcntl.flock(descriptor, fcntl.LOCK_SH)
print(flush=True)
input()
for index in range(24):
    os.posix_fadvise(descriptor, index << 20, 4096, os.POSIX_FADV_WILLNEED)
os.close(descriptor if {IS_CLOSED} else os.dup(descriptor))
print(flush=True)
sys.stdin.read()
"""


def check_promise():
    cluster = BridgedCluster(6)
    isolated, healthy = cluster.mount_volume(), cluster.mount_volume()
    path = make_directory_on_set(cluster, cluster.connect_client(), "directory", 1) + "/file"
    write_file(healthy + path, b"x" * 24 * MIB)
    require(cluster.locate_path(path)["inode"]["set_id"] == 1, f"the inode of {path} is not on set 1")
    command = [sys.executable, "-c", HOLDER, isolated + path]
    holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(holder.stdout.readline(), f"the holder did not lock {path}")
    if not IS_CONTROL:
        cluster.set_partition(["m0"], cluster.list_members(2))
    os.write(holder.stdin.fileno(), b"\n")
    require(holder.stdout.readline(), "the holder's close did not return")
    descriptor, start_time = os.open(healthy + path, os.O_RDWR), time.monotonic()
    result = get_call_result(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    duration, expected = time.monotonic() - start_time, "success" if IS_CLOSED else "EAGAIN"
    return (result != expected or duration > 12) and f"flock with LOCK_NB: {result} after {duration:.1f} s"


run_test(check_promise)
