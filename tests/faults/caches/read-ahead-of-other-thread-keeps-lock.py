"""A closed file keeps its lock while read-ahead that another thread has started waits for an unreachable set.

One such thread then sleeps, and one stays busy. With --control, there is no partition. With --hidden-caller, the mount
may not trace them, and each read-ahead of the sleeping thread has two pages. With --hidden-page, it has one.
"""

import fcntl
import os
import subprocess
import sys

# Properties: seconds=20 timeout=170 variant=hidden-caller,hidden-page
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

IS_CALLER_HIDDEN = "--hidden-caller" in sys.argv or "--hidden-page" in sys.argv
READ_AHEAD_SIZE = 8192 if "--hidden-caller" in sys.argv else 4096
HOLDER = """
import concurrent.futures, fcntl, hashlib, os, sys
pool, busy_pool = (concurrent.futures.ThreadPoolExecutor(1) for _ in range(2))
descriptor = os.open(sys.argv[1], os.O_RDONLY)
fcntl.flock(descriptor, fcntl.LOCK_SH)
print(flush=True)
input()
for index in range(24):
    pool.submit(os.posix_fadvise, descriptor, index << 20, int(sys.argv[2]), os.POSIX_FADV_WILLNEED).result()
    busy_pool.submit(os.posix_fadvise, descriptor, (index << 20) + 65536, 4096, os.POSIX_FADV_WILLNEED).result()
busy_pool.submit(hashlib.pbkdf2_hmac, "sha512", b"", b"", 2**31 - 1)
os.close(descriptor)
print(flush=True)
sys.stdin.read()
os._exit(0)
"""


def check_promise():
    cluster = BridgedCluster(6)
    prefix = ["setpriv", "--bounding-set", "-sys_ptrace"] if IS_CALLER_HIDDEN else []
    isolated, healthy = cluster.mount_volume(prefix=prefix), cluster.mount_volume()
    path = make_directory_on_set(cluster, cluster.connect_client(), "directory", 1) + "/file"
    write_file(healthy + path, b"x" * 24 * MIB)
    require(cluster.locate_path(path)["inode"]["set_id"] == 1, f"the inode of {path} is not on set 1")
    command = [sys.executable, "-c", HOLDER, isolated + path, str(READ_AHEAD_SIZE)]
    holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(holder.stdout.readline(), f"the holder did not lock {path}")
    if not IS_CONTROL:
        cluster.set_partition(["m0"], cluster.list_members(2))
    os.write(holder.stdin.fileno(), b"\n")
    require(holder.stdout.readline(), "the holder's close did not return")
    descriptor = os.open(healthy + path, os.O_RDWR)
    result = get_call_result(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    return result != "success" and f"flock after the last close: {result}"


run_test(check_promise)
