"""A set that lacks the space to compact its index must accept removals after a hole was punched in each file.

A hole copies its inode's record. With --leases, a shared mapping takes a page lease instead,
which does so too. With --control, no file is changed.
"""
# Properties: seconds=120 needs=loop variant=leases
import errno
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, MIB, Cluster, log, make_content, publish_files, run_test, wait_until
from harness.full_set import move_to_small_disks

HAS_LEASES = "--leases" in sys.argv
VALUE_SIZE = 50_000
SMALL_PATHS = [f"/small{index}" for index in range(1300)]
LARGE_PATHS = [f"/large{index}" for index in range(100)]
MAP_PROGRAM = """
import mmap, sys
for path in sys.argv[1:]:
    with open(path, "r+b", buffering=0) as file:
        mmap.mmap(file.fileno(), 1, mmap.MAP_SHARED | mmap.MAP_POPULATE).close()
"""


def check_promise():
    cluster = Cluster("90s", capacity=None)
    cluster.create_disk("large", 17 * 1024)
    cluster.disks.update(dict.fromkeys(("s1", "s2", "s3"), cluster.disks["large"]))
    cluster.create_volume(3)
    writer = cluster.connect_client(raises_errors=True)
    for path in SMALL_PATHS:
        writer.publish_file(path, b"content")
        writer.setxattr(path, "user.a", make_content(path, VALUE_SIZE), VALUE_SIZE, 0)
    time.sleep(5)
    publish_files(writer, LARGE_PATHS, MIB)
    move_to_small_disks(cluster, 256)

    client = cluster.connect_client("20s" if HAS_LEASES else "90s")
    if HAS_LEASES and not IS_CONTROL:
        # On a stopped set, a page fault blocks.
        mount_path = cluster.mount_volume()
        mapper = subprocess.Popen([sys.executable, "-c", MAP_PROGRAM, *(mount_path + path for path in SMALL_PATHS)])
        wait_until(lambda: mapper.poll() is not None, 60)
    elif not IS_CONTROL:
        for path in SMALL_PATHS:
            result = client.library.punch_hole(client.open_file(path, os.O_WRONLY), 0, 1)
            if result not in (0, -errno.ENOSPC):
                return f"shoal_punch_hole of {path} returned {result}"
    log("free MiB:", [cluster.get_free_mib(name) for name in cluster.server_names])
    for path in LARGE_PATHS:
        if result := client.unlink(path):
            return f"shoal_unlink of {path} returned {result}"


run_test(check_promise)
