"""The late RELEASE of a closed descriptor removes the exclusive lock of a descriptor that was opened after it.

With --control: then no read-ahead is in progress at close.
"""
import fcntl
import os
import struct
import time

# Properties: seconds=20 timeout=170
from harness import IS_CONTROL, LocalCluster, log, run_test

ROUND_COUNT = 20


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("first")
    cluster.add_mount("second")
    return cluster


def acquire_flock(descriptor, is_exclusive, is_blocking):
    fcntl.flock(descriptor, (fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH) | (0 if is_blocking else fcntl.LOCK_NB))


def acquire_ofd_lock(descriptor, is_exclusive, is_blocking):
    lock = struct.pack("hhqqi4x", fcntl.F_WRLCK if is_exclusive else fcntl.F_RDLCK, os.SEEK_SET, 0, 0, 0)
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW if is_blocking else fcntl.F_OFD_SETLK, lock)


def has_two_holders(acquire_lock, path, other_path):
    # Reads the start of the file under a shared lock, and then reopens it to update it under an exclusive lock.
    reader = os.open(path, os.O_RDONLY)
    acquire_lock(reader, is_exclusive=False, is_blocking=True)
    for _ in range(3):
        os.read(reader, 65536)
    if IS_CONTROL:
        time.sleep(0.3)
    os.close(reader)
    writer = os.open(path, os.O_WRONLY)
    acquire_lock(writer, is_exclusive=True, is_blocking=True)
    time.sleep(0.2)
    competitor = os.open(other_path, os.O_WRONLY)
    try:
        acquire_lock(competitor, is_exclusive=True, is_blocking=False)
        return True
    except BlockingIOError:
        return False
    finally:
        os.close(competitor)
        os.close(writer)


def check_promise(cluster):
    first, second = (mount.path for mount in cluster.mounts)
    names = [f"table{index}" for index in range(2 * ROUND_COUNT)]
    for name in names:
        with open(f"{second}/{name}", "wb") as file:
            file.write(os.urandom(2 << 20))
    time.sleep(3.5)  # The files are then read through the page cache.
    violation_count = 0
    for acquire_lock in (acquire_flock, acquire_ofd_lock):
        count = sum(
            has_two_holders(acquire_lock, f"{first}/{name}", f"{second}/{name}")
            for name in [names.pop() for _ in range(ROUND_COUNT)]
        )
        log(f"{acquire_lock.__name__}: both mounts held the exclusive lock in {count} of {ROUND_COUNT} rounds")
        violation_count += count
    return violation_count != 0


run_test(check_promise, start_cluster())
