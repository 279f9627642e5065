"""`shoal fsck --repair --force` of an undamaged volume changes neither a file's holes nor its project's usage.

Promises: usage counts the 4 KiB data blocks of returned calls (Q3), `st_blocks` and SEEK_HOLE track 4 KiB blocks (F7),
and a call gives EDQUOT only if it would exceed a limit (Q4).

Trigger: the forced repair. The file has over 128 writes in each MiB, so a defragmentation has joined its extents
across the holes of 12 KiB. With --control, fsck only checks.
"""
# Properties: seconds=30
import json
import os
import time

from harness import IS_CONTROL, MIB, Cluster, get_call_result, log, require, run_test, write_file

FILE_SIZE = 8 * MIB
STRIDE = 16384
RECORD_SIZE = 1024


def get_used_bytes(cluster):
    return json.loads(cluster.run_checked("project", "usage", "--json", "/project").stdout)["projects"][0]["used_bytes"]


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/project", "--max-bytes", "4MiB")
    path = cluster.mount_volume() + "/project/sparse"
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    for offset in range(0, FILE_SIZE, STRIDE):
        for record_offset in range(offset, offset + 3 * RECORD_SIZE, RECORD_SIZE):
            os.pwrite(descriptor, b"x" * RECORD_SIZE, record_offset)
    os.close(descriptor)
    expected = get_used_bytes(cluster), os.stat(path).st_blocks
    cluster.run_checked("fsck", *([] if IS_CONTROL else ["--repair", "--force"]))
    require(cluster.wait_until_healthy(), "the volume is not healthy")
    root = cluster.mount_volume() + "/project"
    actual = get_used_bytes(cluster), os.stat(root + "/sparse").st_blocks
    time.sleep(4)
    result = get_call_result(write_file, root + "/new", b"x" * 4096)
    log(f"{expected=} {actual=} {result=}")
    return actual != expected and f"(used_bytes, st_blocks) went from {expected} to {actual}; a write gave {result}"


run_test(check_promise)
