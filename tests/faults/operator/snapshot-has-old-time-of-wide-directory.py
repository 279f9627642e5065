"""A directory in a snapshot is at least as new as the files that were created in it.

Trigger: the directory is wide, and every set has just reported a change of it, so each defers its next report.
With --control, the directory is narrow.
"""
# Properties: seconds=30
import os
import time

from harness import IS_CONTROL, Cluster, require, require_within, run_test


def check_promise():
    cluster = Cluster()
    cluster.start_store()
    cluster.start_servers(6)
    cluster.run_checked("create-volume", "--widening-threshold", 16)
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    cluster.run_checked("project", "create", "/project")
    client = cluster.connect_client(raises_errors=True)
    client.mkdir("/project/runs", 0o755)
    for index in range(10 if IS_CONTROL else 100):
        client.publish_file(f"/project/runs/{index}")
        if index == 20:
            require_within(lambda: cluster.locate_path("/project/runs")["wide_directory"], 60, "the widening")
    time.sleep(3)
    client.publish_file("/project/runs/last")
    cluster.run_checked("snapshot", "create", "/project", "first")
    root = cluster.mount_volume(options="project=/project,snapshot=first")
    lag_seconds = os.stat(root + "/runs/last").st_mtime - os.stat(root + "/runs").st_mtime
    if lag_seconds > 0:
        return f"the directory in the snapshot is older than its last entry: {lag_seconds=:.1f}"


run_test(check_promise)
