"""Stores to the holes of a mapped file on a full set must either raise SIGBUS or be saved.

If they are lost, msync must report ENOSPC. With --leased, all pages are cached before the set fills.
With --control, the set is not filled.
"""
# Properties: seconds=15 timeout=170 variant=leased
import mmap
import os
import signal
import sys

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, require, run_test
from harness.full_set import fill_set
from harness.mappings import store_in_child

SIZE = 8 * MIB  # Exceeds the reserve.


def check_stores():
    cluster = LocalCluster(3, memory="32MiB", capacity="64MiB")
    mount, client = cluster.add_mount(), cluster.connect_client()
    descriptor = os.open(mount.path + "/file", os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, SIZE)
    mapping, content = mmap.mmap(descriptor, SIZE), os.urandom(SIZE)
    if "--leased" in sys.argv:
        require(mapping[:] == bytes(SIZE), "a hole is not zero")
    if not IS_CONTROL:
        fill_set(client)
    if store_in_child(mapping, content) == -signal.SIGBUS:
        return None
    result = get_call_result(mapping.flush)
    if client.read_file("/file", SIZE) != content:
        return f"stores to holes succeeded but were not saved: msync={result}"


run_test(check_stores)
