"""Flips one bit in the logs of two members while the third lags, and starts all three.

With --control, only one member's log is damaged.
"""
import signal
import time

# Properties: seconds=30
from harness import (
    IS_CONTROL,
    Cluster,
    count_read_results,
    flip_bit_in_content,
    log,
    make_content,
    publish_files,
    run_test,
)


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client()
    publish_files(client, [f"/old-{index}" for index in range(20)])
    cluster["s3"].stop(signal.SIGTERM)
    paths = [f"/new-{index}" for index in range(100)]
    publish_files(client, paths)
    inode_numbers = {client.get_inode_number(path): path for path in paths}
    time.sleep(12)  # The store and the peers save their high-water marks.
    for name in ("s1", "s2"):
        cluster[name].stop()
    # Each file still has an intact copy on one of the two disks.
    flip_bit_in_content(cluster["s1"], make_content(paths[2], 4096))
    if not IS_CONTROL:
        flip_bit_in_content(cluster["s2"], make_content(paths[5], 4096))
    for node in cluster.list_nodes("server"):
        node.start()
    time.sleep(6)
    if not cluster.wait_until_healthy(20):
        return log("the set refuses to serve")
    counts = count_read_results(cluster, paths)
    log("files by result:", counts)
    cluster.run_admin("status", "--check")
    log("fsck:", *cluster.run_admin("fsck", "--scrub", is_quiet=True).stdout.splitlines()[-1:])
    client = cluster.connect_client()
    later_paths = [f"/later-{index}" for index in range(100)]
    publish_files(client, later_paths)
    reused_count = sum(client.get_inode_number(path) in inode_numbers for path in later_paths)
    if counts != {"intact": len(paths)}:
        return f"the set is healthy, but the acknowledged files are {counts}; {reused_count} inode numbers were reused"


run_test(check_promise)
