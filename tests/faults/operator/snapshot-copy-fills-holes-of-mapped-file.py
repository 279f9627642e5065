"""`shoal cp --snapshot` keeps the holes of a small sparse file that was mapped when the snapshot was taken.

Promise: a restore keeps all holes (U8).

Trigger: a program has a shared writable mapping of a file of 1 MiB, with one synced store, during `snapshot create`.
With --control, it has unmapped and closed the file before.
"""
# Properties: seconds=20
import mmap
import os
import time

from harness import IS_CONTROL, MIB, Cluster, read_file, require, run_shoal, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/project")
    path = cluster.mount_volume() + "/project/database"
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, MIB)
    mapping = mmap.mmap(descriptor, MIB)
    mapping[0] = 1
    mapping.flush()
    if not IS_CONTROL:
        cluster.run_checked("snapshot", "create", "/project", "saved")
    mapping.close()
    os.close(descriptor)
    time.sleep(5)
    if IS_CONTROL:
        cluster.run_checked("snapshot", "create", "/project", "saved")
    run_shoal("cp", "--snapshot", "saved", path, path + ".copy")
    require(read_file(path) == read_file(path + ".copy"), "the copy has other content")
    source_bytes, copy_bytes = (os.stat(item).st_blocks * 512 for item in (path, path + ".copy"))
    return copy_bytes > source_bytes and f"the copy has {copy_bytes=}, and its source {source_bytes=}"


run_test(check_promise)
