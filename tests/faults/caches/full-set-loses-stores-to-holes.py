"""Stores to the holes of a mapped file on a full set must either raise SIGBUS or be saved.

With --leased, all pages are cached before the set fills. The writeback may then fail, as fsync(2) permits: msync and
each descriptor's fsync must report ENOSPC, a later load must raise SIGBUS, and each page must be old or new as a whole.
With --control, the set is not filled.
"""
# Properties: seconds=15 timeout=170 variant=leased
import mmap
import os
import signal
import sys

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, require, run_test
from harness.full_set import fill_set
from harness.mappings import check_load, store_in_child

SIZE = 8 * MIB  # Exceeds the reserve.


def check_stores():
    cluster = LocalCluster(3, memory="32MiB", capacity="64MiB")
    mount, client = cluster.add_mount(), cluster.connect_client()
    descriptor = os.open(mount.path + "/file", os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, SIZE)
    other_descriptor = os.open(mount.path + "/file", os.O_RDWR)
    mapping, content = mmap.mmap(descriptor, SIZE), os.urandom(SIZE)
    if "--leased" in sys.argv:
        require(mapping[:] == bytes(SIZE), "a hole is not zero")
    if not IS_CONTROL:
        fill_set(client)
    if store_in_child(mapping, content) == -signal.SIGBUS:
        return None
    result = get_call_result(mapping.flush)
    if (saved := client.read_file("/file", SIZE)) == content:
        return None
    if result != "ENOSPC" or "--leased" not in sys.argv or IS_CONTROL:
        return f"stores to holes succeeded but were not saved: msync={result}"
    if (result := get_call_result(os.fsync, other_descriptor)) != "ENOSPC":
        return f"another descriptor missed the failed writeback: fsync={result}"
    pages = [slice(offset, offset + mmap.PAGESIZE) for offset in range(0, SIZE, mmap.PAGESIZE)]
    lost_pages = [page for page in pages if saved[page] != content[page]]
    if any(saved[page] != bytes(mmap.PAGESIZE) for page in lost_pages):
        return "a page has neither its old nor its new content"
    if (result := check_load(mapping, lost_pages[0].start, 0)) != "the load raised SIGBUS":
        return f"a load from a lost page did not raise SIGBUS: {result}"
    return None


run_test(check_stores)
