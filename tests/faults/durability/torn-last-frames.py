"""A power loss leaves the last log write of every member without its first sector. The set must need no revival.

`confirm-disks` must suffice. With --absent, one member stays down.
"""
# Properties: seconds=15 variant=absent
import glob
import os
import sys

from harness import Cluster, count_read_results, publish_files, read_file, remove_host_marks, run_test, wait_until

BLOCK_SIZE, SECTOR_SIZE = 4096, 512
HAS_ABSENT_MEMBER = "--absent" in sys.argv


def append_torn_frame(node):
    paths = sorted(glob.glob(node.data_directory + "/segments/*-0*"))
    path, size = [(path, size) for path in paths if (size := len(read_file(path).rstrip(b"\0")))][-1]
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"x" * SECTOR_SIZE, size + -size % BLOCK_SIZE + SECTOR_SIZE)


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

    def has_leader():
        # The command omits a group of which no member answers yet.
        started_nodes = [node for node in cluster.nodes.values() if node.process]
        if any(f"started: pid={node.process.pid} " not in node.read_log() for node in started_nodes):
            return False
        is_confirmed = cluster.run_admin("confirm-disks", "--accept-data-loss").returncode == 0
        return is_confirmed and (cluster.get_set(1) or {}).get("leader")

    if not wait_until(has_leader, 60):
        return "the set elects no leader"
    if any("last log frame is torn" not in cluster[name].read_log() for name in ("s2", "s3")):
        return "a member does not report its torn frame"
    publish_files(cluster.connect_client(), paths[-1:])
    counts = count_read_results(cluster, paths)
    return counts != {"intact": len(paths)} and f"the acknowledged files are {counts}"


run_test(check_files)
