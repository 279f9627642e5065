"""A file and a directory are opened and not read, as by `rsync --atimes`, `tar --atime-preserve` and `flock`.

Their access times must not change. With --control they are on a local file system.
"""
# Properties: seconds=5
import os
import time

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, read_file, require_within, run_test, write_file

NAMES = ["/directory", "/directory/file"]


def check_access_times():
    root = TEST_DIRECTORY if IS_CONTROL else LocalCluster(3).mount_volume()
    for name in ("/directory/file", "/later"):
        write_file(root + name, b"content")
    for name in NAMES:
        os.utime(root + name, (0, 0))
        os.close(os.open(root + name, os.O_RDONLY))
    os.utime(root + "/later", (0, 0))
    read_file(root + "/later")
    require_within(lambda: os.stat(root + "/later").st_atime != 0, 30, "the update of a later read")
    time.sleep(0.5)
    return [f"open has advanced the access time of {name}" for name in NAMES if os.stat(root + name).st_atime != 0]


run_test(check_access_times)
