"""A mount has searched for a full set during its outage, which has ended. Stores to holes on that set must still
raise SIGBUS or be saved.

With --control, there is no outage.
"""
# Properties: seconds=30
import mmap
import os
import time

from harness import IS_CONTROL, MIB, Cluster, get_call_result, make_directory_on_set, require, run_test
from harness.full_set import fill_directory_set
from harness.mappings import store_in_child

CHUNK_COUNT = 24
STORE_SIZE = 32 << 10
SEARCH_END_SECONDS = 2  # A client's search for a leader outlasts its last call by at most 1.5 s.


def map_sparse_file(path):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, CHUNK_COUNT * MIB)
    mapping = mmap.mmap(descriptor, 0)
    os.close(descriptor)
    return mapping


def load_holes_during_outage(cluster, mapping):
    members = cluster.list_members(2)
    cluster.stop_nodes(*members)
    require(not any(mapping[MIB // 2::MIB]), "a hole is not zero")
    time.sleep(SEARCH_END_SECONDS)
    for name in members:
        cluster[name].start()
    require(cluster.wait_until_healthy(), "the volume is not healthy after the restart")


def fill_set_and_reserve(cluster, client, directory):
    """Fills the set of `directory`, and then the part of its reserve that stores to holes may use."""
    mapping = map_sparse_file(f"{cluster.mount_volume()}{directory}/cached")
    require(mapping[:MIB] == bytes(MIB), "a hole is not zero")
    fill_directory_set(client, directory)
    for offset in range(0, MIB, STORE_SIZE // 2):
        if store_in_child(mapping, os.urandom(STORE_SIZE // 2), offset) or get_call_result(mapping.flush) != "success":
            return
    require(False, "the reserve has accepted 1 MiB of stores to holes")


def check_stores():
    cluster = Cluster("60s", capacity="64MiB")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    root, client = cluster.mount_volume(), cluster.connect_client()
    directory = make_directory_on_set(cluster, client, "mapped", 1)
    full_directory = make_directory_on_set(cluster, client, "full", 2)
    mapping, content = map_sparse_file(f"{root}{directory}/file"), os.urandom(STORE_SIZE)
    other_mapping = map_sparse_file(f"{root}{directory}/loaded")
    if not IS_CONTROL:
        load_holes_during_outage(cluster, other_mapping)
    fill_set_and_reserve(cluster, client, full_directory)
    offsets = range(MIB // 2, len(mapping), MIB)
    stored_offsets = [offset for offset in offsets if store_in_child(mapping, content, offset) == 0]
    result = get_call_result(mapping.flush)
    saved = client.read_file(f"{directory}/file", len(mapping))
    lost_offsets = [offset for offset in stored_offsets if saved[offset:offset + STORE_SIZE] != content]
    if result != "success" or lost_offsets:
        return f"stores to holes succeeded but were not saved: msync={result} {lost_offsets=}"
    require(0 < len(stored_offsets) < CHUNK_COUNT, f"the stores did not reach both sets: {stored_offsets=}")
    return None


run_test(check_stores)
