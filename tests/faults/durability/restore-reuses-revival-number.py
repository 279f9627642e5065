"""The survivor of set 2 is down while set 1 is revived and the volume repaired. An earlier backup is then restored, and
set 2 is revived before set 1 starts. The removal of one of a file's two names must not free the file.
With --control, set 1 runs during the restore.
"""
# Properties: seconds=75
import errno
import time

from harness import IS_CONTROL, Cluster, require, require_within, run_test
from harness.split_names import CONTENT, split_renames


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    cluster.run_checked("backup", "old.backup")
    survivor, lost_members, pairs = split_renames(cluster, 4)
    first, *others = (cluster[name] for name in cluster.list_members(1))
    cluster.revive_set(1, first, others)
    require_within(lambda: cluster.get_set(1)["health"] == "healthy", 120, "the revival of set 1")
    cluster.run_checked("fsck")

    stopped_nodes = [] if IS_CONTROL else [first, *others]
    cluster.stop_nodes(*(node.name for node in stopped_nodes))
    for node in lost_members:
        node.erase_disk()
    cluster.restart_store_empty()
    cluster.run_checked("restore", "old.backup")
    for node in (survivor, *lost_members):
        node.start()
    time.sleep(10)  # The store merges the layouts of the running servers.
    arguments = ["revive-set", 2, "--accept-data-loss"]
    require_within(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 120, "the revival of set 2")
    for node in stopped_nodes:
        node.start()
    require(cluster.wait_until_healthy(), "the restored cluster is not healthy")

    cluster.run_checked("fsck", "--accept", "/")
    client = cluster.connect_client()
    # The recovery removes the old names of the inodes on set 1.
    results = [client.unlink(old) for old, _ in pairs]
    require(results == [-errno.ENOENT, 0] * 2, f"unlink gave {results=}")
    time.sleep(42)  # The grace period of an unlinked file is 34 s.
    results = [client.read_file(new) for _, new in pairs]
    return set(results) != {CONTENT} and f"the remaining names are unreadable: {results=}"


run_test(check_promise)
