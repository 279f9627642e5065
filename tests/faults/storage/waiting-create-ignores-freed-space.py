"""A create that waits for a set that is down must continue once its directory's own set has space again.

Promise: N6 (while a set is down, creates in other sets' narrow directories continue).
Trigger: the directory's set is full and the only other set is down, so a create waits. Another client then removes
files of the full set. With --control, the files are removed before the create.
"""
# Properties: seconds=60
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, Cluster, make_directory_on_set, require, require_within, run_test

FILLER_COUNT = 80


def fill_set(client, directory):
    files = [client.open_file(f"{directory}/filler{index}", os.O_CREAT | os.O_RDWR) for index in range(FILLER_COUNT)]
    size = MIB
    for file in files:
        if size >= 256 and client.library.write_range(file, os.urandom(size), 0) < 0:
            size //= 4
    for file in files:
        client.library.close(file)


def check_promise():
    cluster = Cluster("40s", capacity="32MiB")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    full_set_id = cluster.locate_path("/")["inode"]["set_id"]
    client, other_client = cluster.connect_client(), cluster.connect_client()
    directory = make_directory_on_set(cluster, other_client, "output", full_set_id)
    filler_directory = make_directory_on_set(cluster, other_client, "fillers", full_set_id)
    fill_set(other_client, filler_directory)
    require(client.publish_file(directory + "/probe", bytes(4096)) == 0, "a create failed without a fault")
    require(cluster.locate_path(directory + "/probe")["inode"]["set_id"] != full_set_id, "the set is not full")
    cluster.stop_nodes(*cluster.list_members(3 - full_set_id))
    time.sleep(2)

    def start_create():
        return ThreadPoolExecutor().submit(client.publish_file, directory + "/first", bytes(4096))

    if not IS_CONTROL:
        create = start_create()
        time.sleep(6)
    for index in range(12):
        require(other_client.unlink(f"{filler_directory}/filler{index}") == 0, "shoal_unlink failed")
    require_within(lambda: other_client.publish_file(directory + "/other", bytes(4096)) == 0, 90, "another create")
    if IS_CONTROL:
        create = start_create()
    return create.result() and f"the create gave {os.strerror(-create.result())} although its set has space"


run_test(check_promise)
