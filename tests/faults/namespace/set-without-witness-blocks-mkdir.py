"""While a set refuses its clients for lack of a witness, `mkdir` continues in the narrow directories of other sets.

Promise: while a set is down, "creates and mkdir in narrow directories of other sets" continue (N6).

Trigger: one partition separates two members of a set from all other servers for over 25 s. The client reaches both
sides. With --control, those two members are stopped too.
"""
# Properties: seconds=55
import concurrent.futures
import errno
import time

from harness import IS_CONTROL, BridgedCluster, log, make_directory_on_set, run_test

MKDIR_COUNT = 20


def check_creates():
    cluster = BridgedCluster(6, "10s")
    live_id = cluster.locate_path("/")["inode"]["set_id"]
    client = cluster.connect_client()
    directory = make_directory_on_set(cluster, client, "job", live_id)
    isolated_names = cluster.list_members(3 - live_id)[:2]
    cluster.set_partition(isolated_names, set(cluster.nodes) - set(isolated_names))
    if IS_CONTROL:
        cluster.stop_nodes(*isolated_names)
    time.sleep(30)
    with concurrent.futures.ThreadPoolExecutor(MKDIR_COUNT) as executor:
        results = list(executor.map(lambda index: client.mkdir(f"{directory}/{index}", 0o755), range(MKDIR_COUNT)))
    errors = [errno.errorcode[-result] for result in results if result]
    log(description := f"{len(errors)} of {MKDIR_COUNT} mkdir calls on a live set gave {set(errors)}")
    return bool(errors) and description


run_test(check_creates)
