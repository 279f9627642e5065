"""While a confirmed set waits for its check, `mkdir` and creates continue in the narrow directories of the other sets.

Promise: while a set is down, "creates and mkdir in narrow directories of other sets, at any size" continue (N6).
After a confirmation, "The other sets keep serving", and "To clients, that wait is an outage" (docs/recovery.md).

Trigger: a set is confirmed without a loss while a third set is down. With --store, the configuration store is down
instead of the third set. With --control, the set is not confirmed, and so stays down.
"""
# Properties: seconds=60 variant=store
import concurrent.futures
import errno
import sys
import time

from harness import IS_CONTROL, Cluster, log, make_directory_on_set, remove_host_marks, run_test
from harness.reboot import confirm_until_elected

MKDIR_COUNT, FILE_COUNT, CREATE_SECONDS, MAX_CREATE_SECONDS = 20, 2500, 30, 1


def check_creates():
    cluster = Cluster("10s")
    cluster.create_volume(9)
    live_id = cluster.locate_path("/")["inode"]["set_id"]
    confirmed_id, third_id = sorted({1, 2, 3} - {live_id})
    members, third_members = ([cluster[name] for name in cluster.list_members(key)] for key in (confirmed_id, third_id))
    client = cluster.connect_client()
    directory, large_directory = (make_directory_on_set(cluster, client, name, live_id) for name in ("job", "large"))
    silent_nodes = cluster.list_store_members() if "--store" in sys.argv else third_members
    cluster.stop_nodes(*(node.name for node in members + silent_nodes))
    for node in members[1:]:
        remove_host_marks(node.data_directory)
        node.start()
    if not IS_CONTROL:
        confirm_until_elected(cluster, confirmed_id, members[1:])
    time.sleep(3)

    with concurrent.futures.ThreadPoolExecutor(MKDIR_COUNT) as executor:
        results = list(executor.map(lambda index: client.mkdir(f"{directory}/{index}", 0o755), range(MKDIR_COUNT)))
    errors = [errno.errorcode[-result] for result in results if result]
    log(f"{len(errors)} of {MKDIR_COUNT} mkdir calls failed: {set(errors)}")
    durations, deadline = [], time.monotonic() + CREATE_SECONDS
    while len(durations) < FILE_COUNT or time.monotonic() < deadline:
        start_time = time.monotonic()
        result = client.publish_file(f"{large_directory}/{len(durations)}")
        durations.append(time.monotonic() - start_time)
        if result:
            errors.append(errno.errorcode[-result])
            break
        time.sleep(0.05 * (len(durations) > FILE_COUNT))
    stalls = [round(duration, 1) for duration in durations if duration > MAX_CREATE_SECONDS]
    log(f"{len(durations)} creates, with {stalls=}")
    return bool(errors or stalls) and f"calls on a live set gave {len(errors)} errors {set(errors)} and {stalls=}"


run_test(check_creates)
