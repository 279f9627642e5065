"""A create beside a full set must wait for a set that has space and is unreachable for less than request_timeout.

Promise: D2 (partitions only delay calls), and docs/guarantees.md: creates wait for a set if all others are full.
Trigger: the directory's set is full, and the client is cut off from the other set for 30 s; request_timeout is 5 min.
With --many, 8 of 9 sets are full, and the partition lasts 4 s. With --control, there is no partition.
"""
# Properties: seconds=70 variant=many
import errno
import os
import sys
import threading
import time

from harness import IS_CONTROL, MIB, Cluster, log, make_directory_on_set, require, run_test, set_drop_rules

SET_COUNT, PARTITION_SECONDS = (9, 4) if "--many" in sys.argv else (2, 30)


def check_promise():
    cluster = Cluster("5m", capacity="32MiB")
    cluster.create_volume(3 * SET_COUNT)
    cluster.run_checked("rebalance", "pause")
    client = cluster.connect_client()
    full_set_ids = list(range(1, SET_COUNT))
    directories = [make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in full_set_ids]
    files = [[client.open_file(f"{path}/filler{index}", os.O_CREAT | os.O_RDWR) for index in range(80)]
             for path in directories]

    def fill_files(set_files):
        size = MIB
        for file in set_files:
            if size >= 256 and client.library.write_range(file, os.urandom(size), 0) < 0:
                size //= 4

    threads = [threading.Thread(target=fill_files, args=[set_files]) for set_files in files]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    log(cluster.describe_sets())
    path = directories[0] + "/file"
    require(client.publish_file(path + ".before", bytes(4096)) == 0, "a create failed without a fault")
    require(cluster.locate_path(path + ".before")["inode"]["set_id"] == SET_COUNT, "the sets are not full")
    time.sleep(3)
    if not IS_CONTROL:
        set_drop_rules(*(f"meta skgid 0 tcp dport {cluster[name].port}" for name in cluster.list_members(SET_COUNT)))
    repair = threading.Timer(PARTITION_SECONDS, set_drop_rules)
    repair.start()
    start_time = time.monotonic()
    result = client.publish_file(path, bytes(4096))
    seconds = time.monotonic() - start_time
    repair.join()
    log(f"{result=} {seconds=:.1f}; after the partition:", client.publish_file(path + ".after", bytes(4096)))
    return result and f"the create gave {errno.errorcode[-result]} after {seconds:.1f} s, with {PARTITION_SECONDS=}"


run_test(check_promise)
