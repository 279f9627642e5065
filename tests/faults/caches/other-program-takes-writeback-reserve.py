"""Another program has filled the disks of a set. A store to a stored page must either raise SIGBUS or be saved.

A lock must succeed or give ENOLCK, and direct reads must work. With --control, the disks are not filled.
"""
# Properties: seconds=25 needs=loop
import fcntl
import mmap
import os
import signal

from harness import IS_CONTROL, Cluster, get_call_result, log, require, run_test, wait_until
from harness.full_set import take_free_space
from harness.mappings import store_in_child

OLD_CONTENT, NEW_CONTENT = b"\1" * 4096, b"\2" * 4096


def check_store():
    cluster = Cluster("90s", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, 256)
    cluster.create_volume(3)
    client = cluster.connect_client()
    require(client.publish_file("/file", OLD_CONTENT) == 0, "the publish failed")
    descriptor = os.open(cluster.mount_volume() + "/file", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    if not IS_CONTROL:
        take_free_space(cluster)
    log(f"the store ended with exit_code={(exit_code := store_in_child(mapping, NEW_CONTENT))}")
    result = get_call_result(mapping.flush)
    if client.read_file("/file") != (OLD_CONTENT if exit_code == -signal.SIGBUS else NEW_CONTENT):
        return f"the store succeeded but was not saved: msync={result}"
    if (result := get_call_result(fcntl.flock, descriptor, fcntl.LOCK_EX)) not in ("success", "ENOLCK"):
        return f"flock gave {result}"

    for disk in [] if IS_CONTROL else cluster.disks.values():
        os.truncate(disk + "/other", 0)
    if not wait_until(lambda: store_in_child(mapping, NEW_CONTENT) == 0, 60):
        return "the store still fails 60 s after the space has returned"
    if (result := get_call_result(mapping.flush)) != "success" or client.read_file("/file") != NEW_CONTENT:
        return f"a store after the return of the space was not saved: msync={result}"


run_test(check_store)
