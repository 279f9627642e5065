"""`confirm-disks --accept-data-loss` confirms a restored disk of set 2, which lacks overwrites of large files.

A file that mixes two versions must give EIO, and an earlier file must stay readable. With --inode, the inodes are on
set 2. With --control, no disk is restored.
"""
# Properties: seconds=25 needs=loop variant=inode
import errno
import sys

from harness import IS_CONTROL, MIB, Cluster, make_content, make_directory_on_set, require, run_test
from harness.restored_disk import confirm_snapshot, take_snapshot

FILE_SIZE = 3 * MIB
IS_INODE_RESTORED = "--inode" in sys.argv


def check_files():
    cluster = Cluster("60s", capacity="256MiB")
    cluster.create_disk("s4", 384)
    cluster.create_volume(3)
    names = cluster.start_servers(3)
    cluster.run_checked("add-servers", *names)
    cluster.run_checked("rebalance", "wait")
    restored, lagging, absent = (cluster[name] for name in names)
    client = cluster.connect_client()
    directory = make_directory_on_set(cluster, client, "directory", 2 if IS_INODE_RESTORED else 1)
    paths = [f"{directory}/{index}" for index in range(16)]
    unchanged_paths, changed_paths = paths[:4], paths[4:]
    old_content, new_content = make_content("old", FILE_SIZE), make_content("new", FILE_SIZE)
    for path in paths:
        require(client.publish_file(path, old_content) == 0, "shoal_publish failed")
    cluster.run_checked("fsck", "--require-all-replicas")
    # A running configuration store would record the member's progress, and so detect the rollback.
    cluster.stop_nodes(lagging.name, restored.name, *(node.name for node in cluster.list_store_members()))
    take_snapshot(cluster.disks[restored.name])
    restored.start()
    for path in changed_paths:
        require(client.write_file(path, new_content) == 0, "the overwrite failed")
    confirm_snapshot(cluster, 2, restored, lagging, absent)
    client = cluster.connect_client()
    results = {path: result for path in changed_paths if (result := client.read_file(path)) != new_content}
    require(bool(results) != IS_CONTROL, f"{len(results)} files have lost their overwrite")
    # If set 2 has the inode and all chunks of a file, no other set has a record of the overwrite.
    allowed_results = [-errno.EIO] + [old_content] * IS_INODE_RESTORED
    wrong_paths = [path for path, result in results.items() if result not in allowed_results]
    wrong_paths += [path for path in unchanged_paths if client.read_file(path) != old_content]
    return wrong_paths and f"{wrong_paths} mix two versions, or are unchanged and unreadable"


run_test(check_files)
