"""Set 2 is revived without a loss. A client must keep the file that it has open on set 1.

With --control, there is no revival.
"""
# Properties: seconds=40
import os

from harness import IS_CONTROL, Cluster, make_directory_on_set, require, run_test


def check_handle():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    client = cluster.connect_client()
    file = client.open_file(make_directory_on_set(cluster, client, "directory", 1) + "/file", os.O_RDWR | os.O_CREAT)
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    if not IS_CONTROL:
        cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    result = client.library.write_range(file, b"content", 0)
    return result < 0 and f"a write on the intact set gave {result=}: {client.library.get_last_error()}"


run_test(check_handle)
