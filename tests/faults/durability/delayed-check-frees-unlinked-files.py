"""A confirmed set that has waited for another set keeps the open unlinked files of live clients.

Promise: an open unlinked file stays usable unless its client is out of contact for 20 s (F4), and after a confirmation
that has dropped nothing, "Clients continue" (docs/recovery.md).

Trigger: clients have unlinked files of 2 MiB open. Their set is confirmed without a loss, and its check waits 55 s for
the other set. With --control, the set is instead down for that time, and its check does not wait.
"""
# Properties: seconds=90
import ctypes
import errno
import os
import time

from harness import IS_CONTROL, MIB, Cluster, log, make_directory_on_set, require, run_test
from harness.reboot import confirm_members

CLIENT_COUNT, OUTAGE_SECONDS, CONTENT = 16, 55, b"content!" * (MIB // 4)


def check_open_files():
    cluster = Cluster("5m")
    cluster.create_volume(6)
    set_id = cluster.locate_path("/")["inode"]["set_id"]
    members, other_members = ([cluster[name] for name in cluster.list_members(key)] for key in (set_id, 3 - set_id))
    clients, files = [cluster.connect_client() for _ in range(CLIENT_COUNT)], []
    directory = make_directory_on_set(cluster, clients[0], "directory", set_id)
    for index, client in enumerate(clients):
        require(client.publish_file(path := f"{directory}/{index}", CONTENT) == 0, "shoal_publish failed")
        files.append(client.open_file(path, os.O_RDWR))
        require(client.unlink(path) == 0, "shoal_unlink failed")
    time.sleep(3)
    cluster.stop_nodes(*(node.name for node in members + other_members[:2]))
    if not IS_CONTROL:
        confirm_members(cluster, set_id, members[0], members[1:])
    time.sleep(OUTAGE_SECONDS)
    for node in other_members[:2]:
        node.start()
    if IS_CONTROL:
        confirm_members(cluster, set_id, members[0], members[1:])
    require(cluster.wait_until_healthy(), "the volume is not healthy")
    time.sleep(8)
    results = [clients[0].library.pread(file, ctypes.create_string_buffer(8), 8, 0) for file in files]
    errors = [errno.errorcode[-result] for result in results if result < 0]
    log("the reads give", results)
    return bool(errors) and f"reads of {len(errors)} of {CLIENT_COUNT} open unlinked files give {set(errors)}"


run_test(check_open_files)
