"""A full set must keep saving stores to mapped pages that it already holds, and must still remove files.

First, stores to a sparse file take all the space that they can. Then each round stores to more pages of every chunk,
too few for an ordinary compaction. Two more rounds need a defragmentation, and replace the whole file.
With --degraded, the leader is killed after the first round, and stays down. With --control, the set is not filled.
"""
# Properties: seconds=60 cores=2 variant=degraded
import mmap
import os
import signal
import sys

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, log, require, run_test, wait_until
from harness.full_set import fill_set

PAGE_SIZE = 4096
FILE_SIZE = 96 * MIB
SPARSE_SIZE = 32 * MIB  # Exceeds the reserve.
SPARSE_STEP_SIZE = 8 * PAGE_SIZE
ROUND_COUNT = 2


def map_file(path, size):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, size)
    return mmap.mmap(descriptor, size)


def fill_holes(mapping):
    """Returns the result of the last msync."""
    for offset in range(0, len(mapping), SPARSE_STEP_SIZE):
        mapping[offset:offset + SPARSE_STEP_SIZE] = os.urandom(SPARSE_STEP_SIZE)
        if (result := get_call_result(mapping.flush)) != "success":
            break
    log(f"stores to holes: offset={offset} msync={result}")
    return result


def check_stores():
    cluster = LocalCluster(3, capacity="384MiB")
    mount, client = cluster.add_mount(), cluster.connect_client()
    expected = bytearray(os.urandom(FILE_SIZE))
    require(client.publish_file("/dense", bytes(expected)) == 0, "shoal_publish of /dense failed")
    dense, sparse = map_file(mount.path + "/dense", FILE_SIZE), map_file(mount.path + "/sparse", SPARSE_SIZE)
    # A full set would refuse the page faults on these holes.
    require(sparse[:] == bytes(SPARSE_SIZE), "a hole is not zero")
    if not IS_CONTROL:
        fill_set(client)
        if (result := fill_holes(sparse)) != "ENOSPC":
            return f"stores to {SPARSE_SIZE} bytes of holes gave msync={result}"

    violation = None
    rounds = [range(2 * index * PAGE_SIZE, FILE_SIZE, MIB // 8) for index in range(ROUND_COUNT)]
    for round_index, offsets in enumerate([*rounds, range(0, 2 * MIB, 2 * PAGE_SIZE), range(0, FILE_SIZE, PAGE_SIZE)]):
        for offset in offsets:
            dense[offset] = expected[offset] = (expected[offset] + 1) % 256
        result = get_call_result(dense.flush)
        log(f"round_index={round_index} msync={result}")
        if result != "success":
            violation = f"stores to allocated pages gave msync={result} at round_index={round_index}"
            break
        if round_index == 0 and "--degraded" in sys.argv:
            os.kill(cluster.get_pid(cluster.get_leader()), signal.SIGKILL)
    if not violation and client.read_file("/dense", FILE_SIZE) != expected:
        return "the saved content of /dense differs from the stores"

    for name in os.listdir(mount.path):
        if name.startswith("large") and (result := client.unlink("/" + name)):
            return f"shoal_unlink of /{name} returned {result}"
    if not wait_until(lambda: client.publish_file("/new", os.urandom(MIB)) == 0, 60):
        return "the set refuses writes 60 s after the removals"
    return violation


run_test(check_stores)
