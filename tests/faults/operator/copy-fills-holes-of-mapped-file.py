"""`shoal cp` keeps the holes of a sparse file that a program has mapped.

Promises: `cp` preserves holes, and so the copy of a file with 8 KiB of data fits into a quota of 16 MiB.

Trigger: a program has a shared writable mapping of the source, with two stores that it has synced.
With --control, it has unmapped and closed the file.
"""
# Properties: seconds=15
import mmap
import os
import time

from harness import IS_CONTROL, MIB, TEST_DIRECTORY, Cluster, read_file, run_shoal, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/project", "--max-bytes", "16MiB")
    path = cluster.mount_volume() + "/project/database"
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 64 * MIB)
    mapping = mmap.mmap(descriptor, 64 * MIB)
    mapping[0] = mapping[MIB + 5000] = 1
    mapping.flush()
    if IS_CONTROL:
        mapping.close()
        os.close(descriptor)
    time.sleep(5)
    problems = []
    run_shoal("cp", path, copy_path := TEST_DIRECTORY + "/copy")
    if (stored_bytes := os.stat(copy_path).st_blocks * 512) > MIB:
        problems.append(f"the copy of a file with 8 KiB of data has {stored_bytes=}")
    if (result := run_shoal("cp", path, path + ".copy", check=False)).returncode != 0:
        problems.append(f"the copy within the project failed: {result.stderr}")
    elif not read_file(path) == read_file(copy_path) == read_file(path + ".copy"):
        problems.append("a copy has other content")
    return problems


run_test(check_promise)
