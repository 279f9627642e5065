"""On XFS, another program fills the disks of a set for 5 s. Removals must then free space (docs/guarantees.md).

With --small-files, two of three files are truncated, so that the servers must copy the others to free space.
With --control, the disks have ext4.
"""
# Properties: seconds=70 needs=loop variant=small-files
import os
import sys
import time

from harness import IS_CONTROL, MIB, Cluster, fill_disk, log, publish_files, run_test, wait_until

HAS_SMALL_FILES = "--small-files" in sys.argv
FILE_COUNT, FILE_SIZE = (1500, 24 * 1024) if HAS_SMALL_FILES else (40, MIB)
DISK_MIB = 320 if HAS_SMALL_FILES else 512  # The truncations must free more than the reserve.
PATHS = [f"/file{index}" for index in range(FILE_COUNT)]
TRUNCATED_PATHS = PATHS[::3] + PATHS[1::3] if HAS_SMALL_FILES else PATHS


def check_promise():
    cluster = Cluster("15s", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, DISK_MIB, file_system="ext4" if IS_CONTROL else "xfs")
    cluster.create_volume(3)
    client = cluster.connect_client()
    publish_files(client, PATHS, FILE_SIZE)
    time.sleep(3 if HAS_SMALL_FILES else 0)  # An idle server flushes its index.
    descriptors = [os.open(disk + "/other", os.O_WRONLY | os.O_CREAT) for disk in cluster.disks.values()]
    for _ in range(500):
        for descriptor in descriptors:
            fill_disk(descriptor)
        time.sleep(0.01)
    for path in TRUNCATED_PATHS:
        if result := client.truncate(path, 0):
            return f"no space was freed: shoal_truncate returned {result}"
    is_writable = wait_until(lambda: client.publish_file("/new", bytes(MIB)) == 0, 40)
    log("free MiB:", [cluster.get_free_mib(name) for name in cluster.disks])
    if not is_writable:
        return f"no space was freed by the truncation of {len(TRUNCATED_PATHS)} files"


run_test(check_promise)
