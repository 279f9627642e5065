"""Writes of 4 KiB beyond the first MiB of a new file must take at most one request each, on a default mount.

bwa, awk, sort and R write 4 to 8 KiB at a time. With --control, the file stays below 1 MiB.
With --polled, another mount has read the file before, which advances its access time.
"""
# Properties: seconds=10 variant=polled
import os
import sys
import time

from harness import IS_CONTROL, MIB, LocalCluster, log, read_file, run_test

WRITE_COUNT = 200 if IS_CONTROL else 500


def count_requests(cluster):
    return sum(cluster.get_counters()["request_counts"].values())


def check_promise():
    cluster = LocalCluster(6)
    descriptor = os.open(cluster.mount_volume() + "/reads.bam", os.O_WRONLY | os.O_CREAT)
    if not IS_CONTROL:
        os.write(descriptor, bytes(MIB))
    if "--polled" in sys.argv:
        read_file(cluster.mount_volume() + "/reads.bam")
        time.sleep(6)  # That mount's watch ends.
    initial_count = count_requests(cluster)
    for _ in range(WRITE_COUNT):
        os.write(descriptor, b"A" * 4096)
    os.close(descriptor)
    requests_per_write = (count_requests(cluster) - initial_count) / WRITE_COUNT
    log(f"requests_per_write={requests_per_write:.2f}, expected at most 1.2")
    return requests_per_write > 1.2


run_test(check_promise)
