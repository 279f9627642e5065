"""`confirm-disks --accept-data-loss` confirms a restored disk of set 2, which lacks its half of two renames to set 1.

Removing a file's old name must not free the file while it has its new name.
With --repaired, `fsck --repair` precedes the removal. With --control, no disk is restored.
"""
# Properties: seconds=60 timeout=400 needs=loop variant=repaired
import sys
import time

from harness import Cluster, log, make_directory_on_set, require, run_test, wait_until
from harness.restored_disk import confirm_snapshot, take_snapshot

CONTENT = b"content"
FREEING_TIMEOUT = 45  # A new leader frees an unlinked file after 34 s.


def check_files():
    cluster = Cluster("60s", capacity="128MiB")
    cluster.create_disk("s4", 256)
    cluster.create_volume(3)
    names = cluster.start_servers(3)
    cluster.run_checked("add-servers", *names)
    cluster.run_checked("rebalance", "wait")
    restored, lagging, absent = (cluster[name] for name in names)
    client, disk = cluster.connect_client(), cluster.disks[restored.name]
    destination, source = (make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2))
    # File N has its inode on set N.
    require(client.publish_file(f"{destination}/1", CONTENT) == 0, "shoal_publish failed")
    require(client.rename(f"{destination}/1", f"{source}/1", 0) == 0, "shoal_rename failed")
    require(client.publish_file(f"{source}/2", CONTENT) == 0, "shoal_publish failed")
    renames = {f"{source}/{set_id}": f"{destination}/{set_id}" for set_id in (1, 2)}
    cluster.run_checked("fsck", "--require-all-replicas")
    # A running configuration store would record the member's progress, and so detect the rollback.
    cluster.stop_nodes(lagging.name, restored.name, *(node.name for node in cluster.list_store_members()))
    take_snapshot(disk)
    restored.start()
    require(all(client.rename(*paths, 0) == 0 for paths in renames.items()), "shoal_rename failed")
    time.sleep(3)  # The sets collect the records of both transactions.
    confirm_snapshot(cluster, 2, restored, lagging, absent)
    if "--repaired" in sys.argv:
        cluster.run_checked("fsck", "--repair")
    client = cluster.connect_client()
    log("shoal_unlink returned", [client.unlink(path) for path in renames])

    def find_lost_files():
        return {path: result for path in renames.values() if (result := client.read_file(path)) != CONTENT}

    lost_files = wait_until(find_lost_files, FREEING_TIMEOUT, 1)
    return lost_files and f"the removal of the old names has freed {lost_files}"


run_test(check_files)
