"""A write beyond the last page extends a mapped file. A thread sees the new size on another mount, stores a byte at
the former end, reads it with pread, and calls fsync.

With --control it omits that pread, so the page is not written back during the growth.
"""
# Properties: seconds=10 timeout=170
import concurrent.futures
import mmap
import os

from harness import IS_CONTROL, LocalCluster, require, run_test, wait_until

ROUND_COUNT = 200
STEP_SIZE = 8192
INITIAL_SIZE = 100


def check_stores():
    cluster = LocalCluster(3)
    local, remote = [os.open(cluster.mount_volume() + "/table", os.O_RDWR | os.O_CREAT) for _ in range(2)]
    os.ftruncate(local, (ROUND_COUNT + 1) * STEP_SIZE)
    mapping = mmap.mmap(local, 0)
    os.ftruncate(local, INITIAL_SIZE)
    pool = concurrent.futures.ThreadPoolExecutor(1)
    lost_count = 0
    for size in range(INITIAL_SIZE, ROUND_COUNT * STEP_SIZE, STEP_SIZE):
        require(mapping[size - 1] == 0, "the last byte is not zero")  # This caches the last page.
        growth = pool.submit(os.pwrite, local, b"\0", size + STEP_SIZE - 1)
        require(wait_until(lambda: os.fstat(remote).st_size > size, 30, 0), "the file has not grown")
        mapping[size] = 1
        if not IS_CONTROL:
            os.pread(local, 1, size)
        growth.result()
        os.fsync(local)
        lost_count += os.pread(remote, 1, size) != b"\1"
    return lost_count and f"{lost_count} of {ROUND_COUNT} synced stores were lost"


run_test(check_stores)
