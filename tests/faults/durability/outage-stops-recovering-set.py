"""Set 1 is revived while set 2 is down. Set 1 must then serve its own files.

With --confirmation, two of its members are confirmed after a reboot instead. With --control, set 2 runs.
"""
# Properties: seconds=30 variant=confirmation
import sys

from harness import IS_CONTROL, Cluster, remove_host_marks, require, run_test
from harness.reboot import confirm_until_elected


def check_service():
    cluster = Cluster("20s")
    cluster.create_volume(6)
    require(cluster.locate_path("/")["inode"]["set_id"] == 1, "the root directory is not on set 1")
    first, *others = (cluster[name] for name in cluster.list_members(1))
    cluster.run_checked("fsck", "--require-all-replicas")
    if not IS_CONTROL:
        cluster.stop_nodes(*cluster.list_members(2))
    if "--confirmation" in sys.argv:
        cluster.stop_nodes(first.name, *(node.name for node in others))
        for node in others:
            remove_host_marks(node.data_directory)
            node.start()
        confirm_until_elected(cluster, 1, others)
    else:
        cluster.revive_set(1, first, others)
    # The recovery after a revival takes at least 31 s.
    result = cluster.connect_client("20s" if "--confirmation" in sys.argv else "60s").list_directory("/")[0]
    return result != 0 and f"the listing of a directory on set 1 gave {result=}"


run_test(check_service)
