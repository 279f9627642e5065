"""Set 2 is revived from a member that missed changes of two projects: a rename that leaves a file without a name, and
the creation of a wide project whose home it is. The recovery must end with clean usage, and the file in /lost+found
must still belong to its project.
"""
# Properties: seconds=25
import errno
import json
import signal
import time

from harness import Cluster, make_directory_on_set, require, require_within, run_test

WIDENING_THRESHOLD = 16


def create_project_on_set(cluster, prefix, set_id, *options):
    for path in (f"{prefix}{index}" for index in range(100)):
        cluster.run_checked("project", "create", path, *options)
        if cluster.locate_path(path)["inode"]["set_id"] == set_id:
            return path
        cluster.run_checked("project", "remove", path)
    return require(False, f"no project was placed on {set_id=}")


def check_promise():
    cluster = Cluster()
    cluster.start_store()
    cluster.start_servers(6)
    cluster.run_checked("create-volume", "--spares", 0, "--widening-threshold", WIDENING_THRESHOLD)
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    client = cluster.connect_client()
    parent = make_directory_on_set(cluster, client, "parent", 1)
    project = create_project_on_set(cluster, parent + "/old", 2, "--max-bytes", "4096")
    intact = make_directory_on_set(cluster, client, project[1:] + "/intact", 1)
    require(client.publish_file(intact + "/file", b"content") == 0, "publish failed")
    inode_number = client.get_inode_number(intact + "/file")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    require(client.rename(intact + "/file", project + "/file", 0) == 0, "rename failed")
    lost_project = create_project_on_set(cluster, parent + "/lost", 2)
    for index in range(4 * WIDENING_THRESHOLD):
        require(client.publish_file(f"{lost_project}/{index}") == 0, "publish failed")
        if index == WIDENING_THRESHOLD:
            require_within(lambda: cluster.locate_path(lost_project)["wide_directory"], 30, "the widening")
    time.sleep(3)
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    cluster.run_checked("fsck", "--accept", "/")
    if (report := cluster.run_admin("fsck")).returncode != 0:
        return f"the volume is not clean after the recovery: {report.stdout}"
    client = cluster.connect_client()
    if (result := client.publish_file(intact + "/second", b"content")) != -errno.EDQUOT:
        return f"a publish to the full project gave {result}"
    if (result := client.rename(f"/lost+found/{inode_number}", project + "/file", 0)) != 0:
        return f"the rename from /lost+found gave {result}"
    projects = json.loads(cluster.run_checked("project", "list", "--json").stdout)["projects"]
    actual = {item["path"]: item["used_bytes"] for item in projects}
    if actual != {project: 4096, lost_project: 0}:
        return f"the projects are {actual}"


run_test(check_promise)
