"""A mount is killed while it holds a synced page that no client uses. Another mount loads from a different page.

Its mapping must stay usable when a third client later reads the first page. With --control, the mount is not killed.
With --adjacent, the usable page is between two with unsynced stores, whose loads must raise SIGBUS.
"""
# Properties: seconds=25 timeout=170 variant=adjacent
import mmap
import os
import signal
import sys
import time

from harness import IS_CONTROL, MIB, LocalCluster, require, run_test, write_file
from harness.mappings import check_load

ACTIVE_OFFSET = 8 * MIB  # The read-ahead of a page fault at this offset does not include offset 0.
FENCE_TIMEOUT = 12


def check_survivor():
    cluster = LocalCluster(3)
    mounts, client = [cluster.add_mount() for _ in range(2)], cluster.connect_client()
    write_file(mounts[0].path + "/file", bytes(ACTIVE_OFFSET + 4096))
    faulty, survivor = (mmap.mmap(os.open(mount.path + "/file", os.O_RDWR), 0) for mount in mounts)
    file = client.open_file("/file", os.O_RDWR)

    def write_and_load(value):
        require(client.library.write_range(file, bytes([value]), ACTIVE_OFFSET) >= 0, f"writing value={value} failed")
        return check_load(survivor, ACTIVE_OFFSET, value)

    require(survivor[ACTIVE_OFFSET] == 0, "the new file is not zero")
    faulty[0] = 1
    faulty.flush()
    if not IS_CONTROL:
        os.kill(mounts[0].process_id, signal.SIGKILL)
    for value in range(1, FENCE_TIMEOUT + 3):
        time.sleep(1)
        if violation := write_and_load(value):
            return f"before the read of offset 0, {violation}"
    require(client.read_file("/file")[0] == 1, "the synced store at offset 0 is lost")
    violation = write_and_load(255)
    return violation and f"after the read of offset 0, {violation}"


def check_adjacent_page():
    cluster = LocalCluster(3)
    mounts, client = [cluster.add_mount() for _ in range(2)], cluster.connect_client()
    write_file(mounts[0].path + "/file", bytes(3 * mmap.PAGESIZE))
    faulty, survivor = (mmap.mmap(os.open(mount.path + "/file", os.O_RDWR), 0) for mount in mounts)
    require(survivor[0] == 0, "the new file is not zero")
    faulty[0] = faulty[mmap.PAGESIZE] = faulty[2 * mmap.PAGESIZE] = 1
    file = client.open_file("/file", os.O_RDWR)
    require(client.library.write_range(file, b"x", mmap.PAGESIZE + 1) >= 0, "the recall of the second page failed")
    if not IS_CONTROL:
        os.kill(mounts[0].process_id, signal.SIGKILL)
    for page_index in (1, 0, 2, 1):
        expected = None if page_index == 1 or IS_CONTROL else "the load raised SIGBUS"
        if (result := check_load(survivor, page_index * mmap.PAGESIZE, 1)) != expected:
            return f"wrong result of a load: {page_index=}, {result=}, {expected=}"


run_test(check_adjacent_page if "--adjacent" in sys.argv else check_survivor)
