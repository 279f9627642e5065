"""Another program fills the disks of a set, and takes what the servers release. Removals must still free space.

With --control, that program removes its files again.
"""
# Properties: seconds=40 needs=loop
import os
import time

from harness import IS_CONTROL, MIB, Cluster, get_call_result, log, publish_files, run_test, wait_until

PATHS = [f"/file{index}" for index in range(40)]


def fill_disk(descriptor):
    for size in MIB, 4096:
        while get_call_result(os.posix_fallocate, descriptor, os.fstat(descriptor).st_size, size) == "success":
            pass


def check_promise():
    cluster = Cluster("15s", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, 256)
    cluster.create_volume(3)
    client = cluster.connect_client()
    publish_files(client, PATHS, MIB)
    descriptors = [os.open(disk + "/other", os.O_WRONLY | os.O_CREAT) for disk in cluster.disks.values()]
    for _ in range(500):
        for descriptor in descriptors:
            fill_disk(descriptor)
        time.sleep(0.01)
    for descriptor in descriptors if IS_CONTROL else []:
        os.ftruncate(descriptor, 0)
    start_time = time.monotonic()
    for path in PATHS:
        if result := client.truncate(path, 0):
            return f"no space was freed: shoal_truncate returned {result}"
    is_writable = wait_until(lambda: client.publish_file("/new", bytes(MIB)) == 0, 20)
    log(f"after {time.monotonic() - start_time:.1f} s, free MiB:", [cluster.get_free_mib(n) for n in cluster.disks])
    if not is_writable:
        return "no space was freed by the truncation of all files"


run_test(check_promise)
