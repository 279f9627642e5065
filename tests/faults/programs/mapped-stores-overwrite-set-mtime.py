"""A program fills a file through a shared mapping, sets its modification time, and closes it."""
# Properties: seconds=10 timeout=170
import mmap
import os

from harness import IS_CONTROL, LocalCluster, make_user_directory, run_test

REQUESTED_TIME = 1_500_000_000


def write_file(path, syncs_first):
    with open(path, "w+b") as output:
        output.truncate(8192)
        with mmap.mmap(output.fileno(), 0) as mapping:
            mapping[:] = b"x" * 8192
            if syncs_first:
                mapping.flush()
            os.utime(output.fileno(), (REQUESTED_TIME, REQUESTED_TIME))


def test_time():
    cluster = LocalCluster(3, mount_options="allow_other")
    local_directory = make_user_directory()
    first, second = make_user_directory(cluster.mount_volume("first")), make_user_directory(
        cluster.mount_volume("second")
    )
    for directory in (local_directory, first):
        write_file(directory + "/copy", syncs_first=IS_CONTROL)
    local_time, actual_time = (os.stat(path + "/copy").st_mtime for path in (local_directory, second))
    return actual_time != REQUESTED_TIME and (
        f"st_mtime is {actual_time:.0f}; requested {REQUESTED_TIME}; on the local disk {local_time:.0f}"
    )


run_test(test_time)
