"""On a full set, an open file is unlinked and writes take its advance. A store to a stored page must still be saved.

With --control the file keeps its name.
"""
# Properties: seconds=30
import mmap
import os
import time

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, require, run_test
from harness.full_set import fill_set


def check_stores():
    cluster = LocalCluster(3, capacity="512MiB")
    mount, client = cluster.add_mount(), cluster.connect_client()
    for path, size in ("/file", MIB), ("/temporary", 20 * MIB):
        require(client.publish_file(path, b"\1" * size) == 0, f"the publish of {path} failed")
    mapping = mmap.mmap(os.open(mount.path + "/file", os.O_RDWR), 0)
    os.open(mount.path + "/temporary", os.O_RDWR)
    fill_set(client)
    if not IS_CONTROL:
        os.unlink(mount.path + "/temporary")
    for size in MIB // 4, 4096:
        for index in range(3000):
            if client.publish_file(f"/filler-{size}-{index}", os.urandom(size)):
                break
    for value in range(2, 6):
        mapping[:] = bytes([value]) * MIB
        if (result := get_call_result(mapping.flush)) != "success":
            return f"the store of {value=} to stored pages was not saved: msync={result}"
        time.sleep(4)


run_test(check_stores)
