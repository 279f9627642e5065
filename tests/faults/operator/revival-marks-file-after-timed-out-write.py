"""A revival that loses nothing leaves a file readable whose last write timed out before it.

Trigger: the other set is down during an extension of the file, so the inode's leader cannot end that write.
The inode's set is then revived from that leader. With --control, the file is not extended.
"""
# Properties: seconds=50
import errno
import os

from harness import IS_CONTROL, MIB, Cluster, require, require_timing, run_test

PATH = "/results"
CONTENT = b"a" * (2 * MIB)


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    require(cluster.connect_client().publish_file(PATH, CONTENT) == 0, "shoal_publish failed")
    home_id = cluster.locate_path(PATH)["inode"]["set_id"]
    other_names = [name for name in cluster.server_names if name not in cluster.list_members(home_id)]
    client = cluster.connect_client("5s")
    file = client.open_file(PATH, os.O_RDWR)
    cluster.stop_nodes(*other_names)
    if not IS_CONTROL:
        result = client.library.write_range(file, b"b" * (32 * MIB), len(CONTENT))
        require_timing(result == -errno.ETIMEDOUT, f"the write returned {result}")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(home_id))
    cluster.stop_nodes(survivor.name, *(node.name for node in lost_members))
    for name in other_names:
        cluster[name].start()
    cluster.revive_set(home_id, survivor, lost_members)
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    content = cluster.connect_client().read_file(PATH, len(CONTENT))
    if content == -errno.EIO:
        cluster.run_checked("fsck", "--accept", PATH)
        content = cluster.connect_client().read_file(PATH, len(CONTENT))
        return f"the {'intact' if content == CONTENT else 'damaged'} file is marked as suspect"
    return content != CONTENT and "the file has lost data"


run_test(check_promise)
