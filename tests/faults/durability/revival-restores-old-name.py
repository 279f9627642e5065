"""A revival undoes the removal of renamed files' old names. A file whose inode is on an intact set must have only its
new name. The others must keep both, since a lost `link` leaves the same records.
"""
# Properties: seconds=20
import errno

from harness import Cluster, require, run_test
from harness.split_names import CONTENT, split_renames


def check_names():
    cluster = Cluster()
    cluster.create_volume(6)
    survivor, lost_members, pairs = split_renames(cluster, 4)
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    cluster.run_checked("fsck", "--accept", "/")
    client = cluster.connect_client()
    for index, pair in enumerate(pairs):
        results, link_count = [client.read_file(path) for path in pair], client.stat_path(pair[1])[2]
        if (results, link_count) != (([CONTENT, CONTENT], 2) if index % 2 else ([-errno.ENOENT, CONTENT], 1)):
            return f"{pair} give {results=} {link_count=}"
    return cluster.run_admin("fsck").returncode != 0 and "fsck is not clean"


run_test(check_names)
