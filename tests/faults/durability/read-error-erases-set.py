"""Restarts the three members of a set. One read of each member's log fails once with EIO; no byte is damaged.
With --flip, one bit of each member's index is flipped instead. With --control, only two members have the fault.
"""
import glob
import signal
import sys
import time

# Properties: seconds=50 variant=flip
from harness import IS_CONTROL, Cluster, count_read_results, flip_bit, log, make_content, publish_files, run_test


def count_stored_copies(cluster, content):
    return sum(content in segment for node in cluster.list_nodes("server") for segment in node.read_segments())


def start_with_read_error(node):
    """strace fails the first pread64 of the oldest segment, and is detached afterwards."""
    segment_path = min(glob.glob(node.data_directory + "/segments/*"))
    node.prefix = ["strace", "-D", "-qq", "-o", "/dev/null", "-P", segment_path]
    node.prefix += ["-e", "trace=pread64", "-e", "inject=pread64:error=EIO:when=1"]
    node.start()
    node.prefix = []


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    paths = [f"/file-{index}" for index in range(100)]
    publish_files(cluster.connect_client(), paths)
    time.sleep(12)  # The store and the peers save their high-water marks.
    nodes = cluster.list_nodes("server")
    for node in nodes:
        node.stop(signal.SIGTERM)
    log("stored copies of one file:", count_stored_copies(cluster, make_content(paths[0], 4096)))
    for node in nodes:
        if IS_CONTROL and node is nodes[-1]:
            node.start()
        elif "--flip" in sys.argv:
            flip_bit(max(glob.glob(node.data_directory + "/index-*/MANIFEST-*")), 20)
            node.start()
        else:
            start_with_read_error(node)
    time.sleep(10)
    for node in nodes:
        if not node.is_running():
            node.start()  # As the systemd unit does.
    time.sleep(5)
    log("\n".join(nodes[0].read_log().splitlines()[-8:]))
    cluster.run_admin("status", "--check")
    copy_count = count_stored_copies(cluster, make_content(paths[0], 4096))
    counts = count_read_results(cluster, paths)
    log("stored copies of one file:", copy_count, "files by result:", counts)
    if copy_count == 0 or set(counts) - {"intact", "ETIMEDOUT"}:
        return (
            f"{copy_count} copies are left on the three disks, reads give {counts}, and the health is"
            f" {cluster.get_status()['health']}"
        )


run_test(check_promise)
