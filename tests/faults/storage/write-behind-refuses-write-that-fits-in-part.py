"""On a mount with write_behind, a write of several MiB that fits in part must return the count of the bytes written.

The write reaches a full set or, with --quota, a project's limit. With --control, the mount has write_through.
"""
# Properties: seconds=30 variant=quota
import errno
import os
import sys

from harness import IS_CONTROL, MIB, Cluster, log, make_directory_on_set, read_file, run_test
from harness.buffering import open_tail
from harness.full_set import fill_directory_set

CALL_SIZE = 6 * MIB
FILE_COUNT = 6
HEADER = b"header\n"


def create_directories(cluster):
    if "--quota" in sys.argv:
        paths = [f"/project{index}" for index in range(FILE_COUNT)]
        for path in paths:
            cluster.run_checked("project", "create", path, "--max-bytes", "4MiB")
        return paths
    client = cluster.connect_client()
    path = make_directory_on_set(cluster, client, "results", 1)
    fill_directory_set(client, make_directory_on_set(cluster, client, "archive", 2))
    return [path] * FILE_COUNT


def check_promise():
    cluster = Cluster("60s", capacity="100MiB")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    root = cluster.mount_volume(options="write_through" if IS_CONTROL else "write_behind")
    violations = []
    for index, directory in enumerate(create_directories(cluster)):
        descriptor = os.open(path := f"{root}{directory}/output{index}", os.O_CREAT | os.O_WRONLY)
        open_tail(descriptor, HEADER)
        try:
            result = os.write(descriptor, b"x" * CALL_SIZE)
        except OSError as error:
            result = errno.errorcode[error.errno]
        os.fsync(descriptor)
        added_size = len(read_file(path)) - len(HEADER)
        log(description := f"write gave {result}, and added {added_size} bytes")
        if result != added_size:
            violations.append(description)
    return violations


run_test(check_promise)
