"""A write into a hole times out during an outage. fsck must be clean after a lossless revival.

With --control there is no such write.
"""
# Properties: seconds=30
import os

from harness import IS_CONTROL, MIB, Cluster, log, make_directory_on_set, require, run_test

HOLE_END = 16 * MIB


def check_fsck():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    client = cluster.connect_client(raises_errors=True)
    path = make_directory_on_set(cluster, client, "directory", 1) + "/sparse"
    file = client.open_file(path, os.O_RDWR | os.O_CREAT)
    client.library.write_range(file, b"a" * MIB, HOLE_END)
    client.library.close(file)
    # A later change on set 2 proves that its survivor has that write.
    client.publish_file(make_directory_on_set(cluster, client, "later", 2) + "/file")
    cluster.run_checked("fsck", "--require-all-replicas")
    writer = cluster.connect_client("3s")
    file = writer.open_file(path, os.O_RDWR)
    members = cluster.list_members(2)
    cluster.stop_nodes(*members)
    if not IS_CONTROL:
        log("shoal_pwrite returned", writer.library.write_range(file, b"b" * (HOLE_END - MIB), MIB))
    survivor, *lost_members = (cluster[name] for name in members)
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    return cluster.run_admin("fsck").returncode != 0 and "fsck reports an intact file"


run_test(check_fsck)
