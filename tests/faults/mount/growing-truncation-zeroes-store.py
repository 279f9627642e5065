"""ftruncate extends a mapped file. A thread sees the new size, stores a byte at the former end, and calls fsync.

It sees the size through pread on the same mount, or fstat on another. With --control it waits for ftruncate's return.
"""
# Properties: seconds=10 timeout=170
import collections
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
    lost_counts = collections.Counter()
    observers = [
        ("pread", lambda size: os.pread(local, 1, size + STEP_SIZE - 1)),
        ("fstat", lambda size: os.fstat(remote).st_size > size),
    ]
    for index in range(ROUND_COUNT):
        size = INITIAL_SIZE + index * STEP_SIZE
        observer_name, has_grown = observers[index % 2]
        require(mapping[size - 1] == 0, "the last byte is not zero")  # This caches the last page.
        truncation = pool.submit(os.ftruncate, local, size + STEP_SIZE)
        if IS_CONTROL:
            truncation.result()
        require(wait_until(lambda: has_grown(size), 30, 0), "the file has not grown")
        mapping[size] = 1
        truncation.result()
        os.fsync(local)
        if os.pread(remote, 1, size) != b"\1":
            lost_counts[observer_name] += 1
    return lost_counts and f"synced stores were lost in {ROUND_COUNT} rounds: {dict(lost_counts)}"


run_test(check_stores)
