"""After a power loss, the first sector of every member's last log write is zeros. The set must need no revival.

`confirm-disks` must suffice. With --absent, one member stays down.
"""
# Properties: seconds=15 variant=absent
import sys

from harness import Cluster, count_read_results, publish_files, remove_host_marks, run_test, wait_until
from harness.torn_frames import append_torn_frame

HAS_ABSENT_MEMBER = "--absent" in sys.argv


def check_files():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    paths = [f"/file-{index}" for index in range(10)]
    publish_files(cluster.connect_client(), paths[:-1])
    cluster.stop_nodes(*cluster.nodes)
    remove_host_marks()
    for node in cluster.nodes.values():
        append_torn_frame(node)
        if not (HAS_ABSENT_MEMBER and node.name in ("c1", "s1")):
            node.start()

    if not wait_until(lambda: cluster.run_admin("confirm-disks", "--accept-data-loss").returncode == 0, 60):
        return "confirm-disks does not succeed"
    if not wait_until(lambda: (cluster.get_set(1) or {}).get("leader"), 60):
        return "the set elects no leader"
    if any("last log frame is torn" not in cluster[name].read_log() for name in ("s2", "s3")):
        return "a member does not report its torn frame"
    publish_files(cluster.connect_client(), paths[-1:])
    counts = count_read_results(cluster, paths)
    return counts != {"intact": len(paths)} and f"the acknowledged files are {counts}"


run_test(check_files)
