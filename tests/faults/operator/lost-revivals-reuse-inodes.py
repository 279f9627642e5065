"""A set is revived twice while one of its disks is detached. The store and the other disks are then lost, and the
volume continues from an earlier backup and that disk. No inode number may be reused.

With --control, it continues from a disk that has seen both revivals.
"""
# Properties: seconds=30
import os
import signal

from harness import IS_CONTROL, Cluster, publish_files, require, run_test


def create_files(cluster, prefix):
    """Returns the inode numbers of 20 new files."""
    client = cluster.connect_client()
    publish_files(client, paths := [f"/{prefix}{index}" for index in range(20)])
    inode_numbers = {client.get_inode_number(path) for path in paths}
    client.disconnect()
    return inode_numbers


def check_promise():
    cluster = Cluster(request_timeout="60s")
    cluster.create_volume(3)
    first, second, detached = cluster.list_nodes("server")
    cluster.run_checked("fsck", "--require-all-replicas")
    cluster.run_checked("backup", "old.backup")
    detached.stop(signal.SIGTERM)
    os.rename(detached.data_directory, detached_directory := detached.data_directory + "-detached")
    for _ in range(2):
        cluster.revive_set(1, first, [second, detached])
        require(cluster.wait_until_healthy(), "the revived set is not healthy")
    lost_numbers = create_files(cluster, "lost")

    for node in (first, second):
        node.erase_disk()
    if not IS_CONTROL:
        detached.erase_disk()
        os.rename(detached_directory, detached.data_directory)
    cluster.restart_store_empty()
    cluster.run_checked("restore", "old.backup")
    cluster.revive_set(1, detached, [first, second])
    require(cluster.wait_until_healthy(), "the restored cluster is not healthy")
    if reused_numbers := lost_numbers & create_files(cluster, "new"):
        return f"{len(reused_numbers)} new files have the inode number of a lost file"


run_test(check_promise)
