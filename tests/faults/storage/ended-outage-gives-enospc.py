"""One of two sets is full. The other has space, is killed during a client's create, and is restarted.

After 12 s of a healthy volume, that client's next create in a directory of the full set must use the other set (R2).
The client still takes that set for unreachable, which must not cause ENOSPC.
With --partition, the create runs while the client is cut off from the other set for 2 s, which may only delay it (D2).
With --control, there is no fault.
"""
# Properties: seconds=70 variant=partition
import errno
import os
import sys
import threading
import time

from harness import IS_CONTROL, MIB, Cluster, log, make_directory_on_set, require, run_test, set_drop_rules

ROUND_COUNT = 3


def fill_directory_set(client, directory):
    size = MIB
    for file in [client.open_file(f"{directory}/filler{index}", os.O_CREAT | os.O_RDWR) for index in range(100)]:
        if size >= 256 and client.library.write_range(file, os.urandom(size), 0) < 0:
            size //= 4
        client.library.close(file)


def inject_fault(cluster, client, set_id, path):
    """Returns the function that ends the fault."""
    members = [cluster[name] for name in cluster.list_members(set_id)]
    if IS_CONTROL:
        return lambda: None
    if "--partition" in sys.argv:
        set_drop_rules(*(f"meta skgid 0 tcp dport {node.port}" for node in members))
        return set_drop_rules
    cluster.stop_nodes(*(node.name for node in members))
    log("create during the outage:", client.publish_file(path + ".outage", bytes(4096)))
    time.sleep(2)
    for node in members:
        node.start()
    require(cluster.wait_until_healthy(), "the volume is not healthy after the restart")
    time.sleep(12)
    return lambda: None


def check_promise():
    cluster = Cluster("10s", capacity="32MiB")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    full_set_id = cluster.locate_path("/")["inode"]["set_id"]
    other_set_id = next(set_id for set_id in cluster.get_sets() if set_id != full_set_id)
    directory = make_directory_on_set(cluster, cluster.connect_client(), "directory", full_set_id)
    fill_directory_set(cluster.connect_client(), directory)
    log(cluster.describe_sets())
    failures = []
    for round_index in range(ROUND_COUNT):
        client, path = cluster.connect_client(), f"{directory}/file{round_index}"
        require(client.publish_file(path + ".before", bytes(4096)) == 0, "a create failed without a fault")
        require(cluster.locate_path(path + ".before")["inode"]["set_id"] == other_set_id, "the set is not full")
        time.sleep(3)
        repair = threading.Timer(2, inject_fault(cluster, client, other_set_id, path))
        repair.start()
        start_time = time.monotonic()
        result = client.publish_file(path, bytes(4096))
        log(f"{round_index=} {result=} seconds={time.monotonic() - start_time:.2f}")
        if result:
            failures.append(errno.errorcode[-result])
        repair.join()
        require(cluster.wait_until_healthy(), "the volume is not healthy after the fault")
    return failures and f"creates failed although the other set has space: {failures} in {ROUND_COUNT=}"


run_test(check_promise)
