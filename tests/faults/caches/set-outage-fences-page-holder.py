"""A holder that cannot write back its recalled pages because a set is down for everybody must keep its stores.

With --control, the set is not stopped.
"""

import concurrent.futures
import mmap
import os
import signal
import time

# Properties: seconds=25 timeout=170
from harness import IS_CONTROL, MIB, LocalCluster, read_file, require, run_test, write_file

CHUNK_COUNT = 24
OUTAGE_SECONDS = 18


def check_promise():
    cluster = LocalCluster(6)
    holder, reader = cluster.mount_volume(), cluster.mount_volume()
    write_file(holder + "/file", b"x" * CHUNK_COUNT * MIB)
    location = cluster.locate_path("/file")
    other_sets = [item for item in location["later_chunks"] if item["set_id"] != location["inode"]["set_id"]]
    require(other_sets, "all chunks are on the inode's set")
    process_ids = [] if IS_CONTROL else [cluster.get_pid(name) for name in other_sets[0]["servers"]]
    mapping = mmap.mmap(os.open(holder + "/file", os.O_RDWR), 0)
    mapping[::MIB] = b"z" * CHUNK_COUNT
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    content = concurrent.futures.ThreadPoolExecutor().submit(read_file, reader + "/file")
    time.sleep(OUTAGE_SECONDS)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)
    store_count = content.result().count(b"z")
    return store_count != CHUNK_COUNT and f"the reader saw {store_count} of {CHUNK_COUNT} stores"


run_test(check_promise)
