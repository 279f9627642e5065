"""A file whose creation has returned is in the next snapshot of its project or in that of /, so that a backup has it.

Trigger: a revival moves a project's directory to /lost+found. With --control, the survivor has the directory's name.
"""
# Properties: seconds=70
import signal

from harness import IS_CONTROL, Cluster, make_directory_on_set, require, run_test, write_file
from harness.trees import find_paths


def create_project_on_set(cluster, set_id):
    for path in (f"/project{index}" for index in range(100)):
        cluster.run_checked("project", "create", path)
        if cluster.locate_path(path)["inode"]["set_id"] == set_id:
            return path


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    client, project = cluster.connect_client(), create_project_on_set(cluster, 1)
    parent = make_directory_on_set(cluster, client, project[1:] + "/runs", 2)
    *lost_members, survivor = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck")
    if not IS_CONTROL:
        survivor.stop(signal.SIGTERM)
    directory = make_directory_on_set(cluster, client, parent[1:] + "/run", 1)
    write_file(cluster.mount_volume() + directory + "/result", b"result")
    cluster.run_checked("fsck")
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")

    mount_point = cluster.mount_volume()
    live_paths = require(find_paths(mount_point, "--name", "result"), "the revival has lost the file")
    snapshot_paths = []
    for path in "/", project:
        cluster.run_checked("snapshot", "create", path, "nightly")
        snapshot_paths += find_paths(mount_point + path, "--snapshot", "nightly", "--name", "result")
    return not snapshot_paths and f"neither the snapshot of / nor that of {project} has {live_paths[0]}"


run_test(check_promise)
