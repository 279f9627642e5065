"""A confirmation that has lost nothing starts no recovery, and evicts no client.

The hosts of set 2 reboot under renames and large writes that span both sets, and one stays down. With --restore, the
store is empty at the confirmation, and is then restored from a backup.
"""
# Properties: seconds=30 variant=restore
import itertools
import sys
import threading

from harness import (
    MIB,
    Cluster,
    make_content,
    make_directory_on_set,
    remove_host_marks,
    require,
    require_within,
    run_test,
)

RESTORES_STORE = "--restore" in sys.argv
FILE_SIZE = 3 * MIB


def run_round(client, source, destination, content):
    """Returns None, or the description of a failure."""
    if result := client.rename(source, destination, 0):
        return f"the error {result} in the rename"
    if result := client.write_file(destination, content):
        return f"the error {result} in the write"
    result = client.read_file(destination)
    if isinstance(result, int):
        return f"the error {result} in the read"
    return None if result == content else f"wrong content of size={len(result)} in the read"


def move_and_overwrite(client, paths, results, stop_event):
    for index in itertools.count():
        results.append(run_round(client, paths[index % 2], paths[1 - index % 2], make_content(str(index), FILE_SIZE)))
        if stop_event.is_set() or results[-1]:
            return


def check_clients():
    cluster = Cluster("120s")
    cluster.create_volume(6)
    cluster.run_checked("backup", "configuration.backup")
    client, stop_event, results = cluster.connect_client(), threading.Event(), []
    paths = [make_directory_on_set(cluster, client, f"set{set_id}-", set_id) + "/file" for set_id in (1, 2)]
    require(client.publish_file(paths[0]) == 0, "shoal_publish failed")
    absent_member, *rebooted_members = (cluster[name] for name in cluster.list_members(2))
    thread = threading.Thread(target=move_and_overwrite, args=(client, paths, results, stop_event), daemon=True)
    thread.start()
    require_within(lambda: len(results) >= 5, 60, "the load")
    cluster.stop_nodes(absent_member.name, *(node.name for node in rebooted_members))
    if RESTORES_STORE:
        cluster.restart_store_empty()
    for node in rebooted_members:
        remove_host_marks(node.data_directory)
        node.start()

    def try_confirmation():
        cluster.run_admin("confirm-disks", "--accept-data-loss", "--only", 2, is_quiet=True)
        return any("elected without proof" in node.read_log() for node in rebooted_members)

    require_within(try_confirmation, 60, "an election after the confirmation")
    absent_member.start()
    if RESTORES_STORE:
        cluster.run_checked("restore", "configuration.backup")
    round_count = len(results)
    require_within(lambda: len(results) >= round_count + 3 or any(results), 120, "the load after the confirmation")
    stop_event.set()
    thread.join()
    if any(results):
        return f"the client's round {len(results)} gave {results[-1]}"
    require(cluster.wait_until_healthy(120), "the confirmed set is not healthy")
    if any("recovery: finished" in node.read_log() for node in cluster.list_store_members()):
        return "a recovery has run"
    return cluster.run_admin("fsck").returncode != 0 and "fsck is not clean"


run_test(check_clients)
