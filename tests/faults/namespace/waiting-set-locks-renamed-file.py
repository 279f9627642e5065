"""A rename towards a confirmed set that waits for its check does not make the source, on a live set, unreadable.

Promise: while a set is down, calls that need none of its records continue (N6). Only a name whose rename that set "was
deciding when it failed" waits (docs/guarantees.md). "To clients, that wait is an outage" (docs/recovery.md).

Trigger: a set is confirmed without a loss while a third set is down. A library client then renames files in a wide
directory, from names on the live set to names on the confirmed set, and gives up after its timeout. With --control, the
set is not confirmed, and so stays down.
"""
# Properties: seconds=50
import concurrent.futures
import time

from harness import (IS_CONTROL, Cluster, log, make_content, make_directory_on_set, publish_files, remove_host_marks,
                     run_test)
from harness.reboot import confirm_until_elected

RENAME_COUNT = 4


def check_sources():
    cluster = Cluster("5s")
    cluster.create_volume(9)
    live_id = cluster.locate_path("/")["inode"]["set_id"]
    confirmed_id, third_id = sorted({1, 2, 3} - {live_id})
    members, third_members = ([cluster[name] for name in cluster.list_members(key)] for key in (confirmed_id, third_id))
    client, reader = cluster.connect_client(), cluster.connect_client()
    directory = make_directory_on_set(cluster, client, "job", live_id)
    publish_files(client, (f"{directory}/filler{index}" for index in range(2200)), 1)
    time.sleep(3)
    publish_files(client, paths := [f"{directory}/{index}" for index in range(50)])
    set_ids = {path: cluster.locate_path(path)["inode"]["set_id"] for path in paths}
    sources, destinations = ([path for path in paths if set_ids[path] == key][:RENAME_COUNT]
                             for key in (live_id, confirmed_id))
    for path in destinations:
        client.unlink(path)
    time.sleep(1)
    cluster.stop_nodes(*(node.name for node in members + third_members))
    for node in members[1:]:
        remove_host_marks(node.data_directory)
        node.start()
    if not IS_CONTROL:
        confirm_until_elected(cluster, confirmed_id, members)
    time.sleep(3)
    with concurrent.futures.ThreadPoolExecutor(RENAME_COUNT) as executor:
        def count_readable_sources():
            return sum(executor.map(lambda path: reader.read_file(path) == make_content(path, 4096), sources))

        log("readable before the renames:", count_readable_sources())
        log("the renames give", list(executor.map(lambda *names: client.rename(*names, 0), sources, destinations)))
        time.sleep(10)
        failure_count = len(sources) - count_readable_sources()
    return failure_count and f"{failure_count} of {len(sources)} files on a live set are unreadable after renames"


run_test(check_sources)
