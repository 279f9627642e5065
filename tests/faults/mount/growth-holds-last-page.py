"""Each kind of call extends a mapped file, on its own mount and on another. A thread sees the new size on a third
mount, stores a byte at the former end, and calls fsync while that call may still run.
"""
# Properties: seconds=20 timeout=170
import collections
import concurrent.futures
import itertools
import mmap
import os

from harness import LocalCluster, require, run_test, wait_until

ROUND_COUNT = 600
INITIAL_SIZE = 100
STEP_SIZES = (2, 8192)
EXTENDING_CALLS = {
    "ftruncate": os.ftruncate,
    "fallocate": lambda descriptor, size: os.posix_fallocate(descriptor, size - 1, 1),
    "pwrite": lambda descriptor, size: os.pwrite(descriptor, b"\0", size - 1),
}


def check_stores():
    cluster = LocalCluster(3)
    descriptors = [os.open(cluster.mount_volume() + "/table", os.O_RDWR | os.O_CREAT) for _ in range(3)]
    local, _, observer = descriptors
    os.ftruncate(local, ROUND_COUNT * max(STEP_SIZES))
    mapping = mmap.mmap(local, 0)
    os.ftruncate(local, size := INITIAL_SIZE)
    pool = concurrent.futures.ThreadPoolExecutor(1)
    lost_counts = collections.Counter()
    cases = itertools.cycle(itertools.product(EXTENDING_CALLS, range(2), STEP_SIZES))
    for call_name, mount_index, step_size in itertools.islice(cases, ROUND_COUNT):
        mapping[size - 1] = 2
        growth = pool.submit(EXTENDING_CALLS[call_name], descriptors[mount_index], size + step_size)
        require(wait_until(lambda: os.fstat(observer).st_size > size, 30, 0), "the file has not grown")
        mapping[size] = 1
        os.pread(local, 1, size)  # This writes the page back without the inode's lock.
        os.fsync(local)
        growth.result()
        if os.pread(observer, 2, size - 1) != b"\2\1":
            lost_counts[f"{call_name} by {step_size} bytes on mount {mount_index}"] += 1
        size += step_size
    return lost_counts and f"synced stores were lost in {ROUND_COUNT} rounds: {dict(lost_counts)}"


run_test(check_stores)
