"""A close that reports a writeback error must still release the process's fcntl locks.

With --control, the mount is not paused.
"""
import fcntl
import mmap
import os
import signal
import time

# Properties: seconds=20
from harness import IS_CONTROL, LocalCluster, log, run_test


def check_release(paused, other_mount, _):
    open(f"{paused}/f", "wb").write(b"o" * 4096)
    first, second = os.open(f"{paused}/f", os.O_RDWR), os.open(f"{paused}/f", os.O_RDWR)
    mapping = mmap.mmap(first, 4096)
    mapping[0] = 65
    if not IS_CONTROL:
        os.kill(cluster.mounts[0].process_id, signal.SIGSTOP)
        reader = os.open(f"{other_mount}/f", os.O_RDONLY)
        os.read(reader, 1)
        os.close(reader)
        os.kill(cluster.mounts[0].process_id, signal.SIGCONT)
    time.sleep(3)
    fcntl.lockf(first, fcntl.LOCK_EX)
    try:
        os.close(second)
        log("close: 0")
    except OSError as error:
        log("close:", error)
    time.sleep(2)
    other = os.open(f"{other_mount}/f", os.O_RDWR)
    try:
        fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return None
    except OSError:
        return "the lock outlasts close"


cluster = LocalCluster(3)
run_test(check_release, *(cluster.mount_volume() for _ in range(3)))
