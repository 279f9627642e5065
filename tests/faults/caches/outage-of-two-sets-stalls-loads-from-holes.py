"""Loads from the holes of a mapped file need no record of their sets, so they must continue while those are down.

Promise: N6 (while a set is down, calls that need none of its records continue).
Trigger: 2 of 3 sets are down, and a process loads the holes of a file of 256 MiB whose inode is on the third.
With --single, only one set is down. With --control, none is.
"""
# Properties: seconds=50 variant=single
import mmap
import os
import sys
import time

from harness import IS_CONTROL, MIB, Cluster, log, make_directory_on_set, require, run_test

FILE_SIZE, MAX_SECONDS = 256 * MIB, 30


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(9)
    cluster.run_checked("rebalance", "pause")
    home_set_id = cluster.locate_path("/")["inode"]["set_id"]
    root = cluster.mount_volume()
    directory = make_directory_on_set(cluster, cluster.connect_client(), "mapped", home_set_id)
    descriptor = os.open(f"{root}{directory}/file", os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, FILE_SIZE)
    mapping = mmap.mmap(descriptor, 0)
    down_set_count = 0 if IS_CONTROL else 1 if "--single" in sys.argv else 2
    for set_id in sorted({1, 2, 3} - {home_set_id})[:down_set_count]:
        cluster.stop_nodes(*cluster.list_members(set_id))
    time.sleep(3)
    start_time = time.monotonic()
    for offset in range(0, FILE_SIZE, MIB // 8):
        require(mapping[offset] == 0, "a hole is not zero")
        if time.monotonic() - start_time > MAX_SECONDS:
            return f"the loads covered {offset // MIB} of {FILE_SIZE // MIB} MiB in {MAX_SECONDS} s: {down_set_count=}"
    log(f"the loads took {time.monotonic() - start_time:.1f} s: {down_set_count=}")
    return None


run_test(check_promise)
