"""Only the set with some later chunks of a sparse file is full. Each store must raise SIGBUS or be saved.

The stores to the first chunk must succeed. With --control, no set is filled.
"""
# Properties: seconds=20
import mmap
import os

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, log, make_directory_on_set, run_test
from harness.full_set import fill_directory_set
from harness.mappings import store_in_child

CHUNK_COUNT = 24


def check_stores():
    cluster = LocalCluster(6, memory="32MiB", capacity="64MiB")
    cluster.run_checked("rebalance", "pause")
    root, client = cluster.mount_volume(), cluster.connect_client()
    path = make_directory_on_set(cluster, client, "mapped", 1) + "/file"
    descriptor = os.open(root + path, os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, CHUNK_COUNT * MIB)
    if not IS_CONTROL:
        fill_directory_set(client, make_directory_on_set(cluster, client, "full", 2))
    mapping, content = mmap.mmap(descriptor, 0), os.urandom(MIB)
    exit_codes = [store_in_child(mapping, content, index * MIB) for index in range(CHUNK_COUNT)]
    log(f"{exit_codes=}")
    result = get_call_result(mapping.flush)
    expected = b"".join(bytes(MIB) if exit_code else content for exit_code in exit_codes)
    if result != "success" or client.read_file(path, len(expected)) != expected:
        return f"stores to holes succeeded but were not saved: msync={result}"
    return exit_codes[0] and f"the store to the first chunk ended with exit_code={exit_codes[0]}"


run_test(check_stores)
