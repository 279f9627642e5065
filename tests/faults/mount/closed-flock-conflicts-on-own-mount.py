"""After a reader has closed its locked file, a non-blocking lock on the same mount fails with EAGAIN.

With --control, no read-ahead is in progress at close.
"""

import fcntl
import os
import struct
import time

# Properties: seconds=15 timeout=170
from harness import IS_CONTROL, MIB, BridgedCluster, get_call_result, run_test, write_file

ROUND_COUNT = 10


def acquire_flock(descriptor, is_exclusive):
    fcntl.flock(descriptor, (fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH) | fcntl.LOCK_NB)


def acquire_ofd_lock(descriptor, is_exclusive):
    lock = struct.pack("hhqqi4x", fcntl.F_WRLCK if is_exclusive else fcntl.F_RDLCK, os.SEEK_SET, 0, 0, 0)
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, lock)


def lock_after_close(acquire_lock, path):
    reader = os.open(path, os.O_RDONLY)
    writer = os.open(path, os.O_WRONLY)
    acquire_lock(reader, is_exclusive=False)
    # A sequential read starts read-ahead too, but at offsets that depend on the kernel.
    os.posix_fadvise(reader, 0, MIB, os.POSIX_FADV_WILLNEED)
    if IS_CONTROL:
        os.read(reader, 2 * MIB)
    os.close(reader)
    result = get_call_result(acquire_lock, writer, True)
    os.close(writer)
    return result


def check_promise():
    cluster = BridgedCluster(3)
    local, remote = cluster.mount_volume(), cluster.mount_volume()
    names = [f"table{index}" for index in range(2 * ROUND_COUNT)]
    for name in names:
        write_file(f"{remote}/{name}", os.urandom(2 * MIB))
    time.sleep(3.5)  # The files are then read through the page cache.
    violations = []
    for acquire_lock in (acquire_flock, acquire_ofd_lock):
        results = [lock_after_close(acquire_lock, f"{local}/{names.pop()}") for _ in range(ROUND_COUNT)]
        if errors := [result for result in results if result != "success"]:
            violations.append(f"{acquire_lock.__name__}: {errors[0]} in {len(errors)} of {ROUND_COUNT} rounds")
    return violations


run_test(check_promise)
