"""Revives a set from a survivor that has one flipped bit in a table file of its index.

With --control, no bit is flipped.
"""
import glob
import os
import signal
import time

# Properties: seconds=30
from harness import IS_CONTROL, Cluster, flip_bit, log, make_content, publish_files, require, run_test, wait_until


def count_stored_files(cluster, paths):
    stored = b"".join(segment for node in cluster.list_nodes("server") for segment in node.read_segments())
    return sum(make_content(path, 4096) in stored for path in paths)


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    paths = [f"/file-{index}" for index in range(500)]
    publish_files(cluster.connect_client(), paths)
    time.sleep(3)
    nodes = cluster.list_nodes("server")
    survivor = nodes[0]
    for node in nodes:
        node.stop(signal.SIGTERM)
    for node in nodes[1:]:
        node.erase_disk()
    if not IS_CONTROL:
        flip_bit(max(glob.glob(survivor.data_directory + "/index-*/*.sst"), key=os.path.getsize), 6000)
    for node in nodes:
        node.start()
    require(
        wait_until(lambda: cluster.run_admin("revive-set", 1, "--dry-run", is_quiet=True).returncode == 0, 40, 1),
        "no revival",
    )
    log("files whose content is on a disk:", count_stored_files(cluster, paths))
    cluster.run_admin("revive-set", 1, "--accept-data-loss")
    for _ in range(8):
        time.sleep(2)
        if not survivor.is_running():
            survivor.start()  # As the systemd unit does.
    log("\n".join(survivor.read_log().splitlines()[-14:]))
    cluster.run_admin("status", "--check")
    stored_count = count_stored_files(cluster, paths)
    if stored_count < len(paths):
        return (
            f"the content of {stored_count} of {len(paths)} files is left on any disk, and the health is"
            f" {cluster.get_status()['health']}"
        )


run_test(check_promise)
