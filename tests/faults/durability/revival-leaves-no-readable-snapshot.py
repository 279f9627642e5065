"""A member is down until a schedule has replaced all its snapshots, and its set is then revived from it. One snapshot
from before the revival must remain readable. With --control, the schedule keeps the earlier ones.
"""
# Properties: seconds=90
import json
import signal

from harness import IS_CONTROL, Cluster, make_directory_on_set, require, require_within, run_test


def check_snapshots():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    client = cluster.connect_client(raises_errors=True)
    cluster.run_checked("project", "create", "/project")
    set_id = 3 - cluster.locate_path("/project")["inode"]["set_id"]  # The project's home stays intact.
    path = make_directory_on_set(cluster, client, "project/directory", set_id) + "/file"
    client.publish_file(path, b"content")

    def list_snapshots():
        output = cluster.run_checked("snapshot", "list", "/project", "--json").stdout
        return {snapshot["name"] for snapshot in json.loads(output)["snapshots"]}

    def is_readable(name):
        arguments = ["--config", cluster.client_config, "--overwrite", "--snapshot", name, "shoal:" + path, name]
        return cluster.run_admin("cp", *arguments).returncode == 0

    cluster.run_checked("project", "set", "/project", "--keep", "minutely=10" if IS_CONTROL else "minutely=1")
    require_within(lambda: any(map(is_readable, list_snapshots())), 120, "the first snapshot")
    client.publish_file(path + ".later")  # The set's log then has an entry after that snapshot.
    client.disconnect()
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(set_id))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    early_names = list_snapshots()
    require_within(lambda: IS_CONTROL or not early_names & list_snapshots(), 200, "the replacement of the snapshots")
    names = list_snapshots()
    cluster.revive_set(set_id, survivor, lost_members)
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    return not any(map(is_readable, names)) and "no snapshot from before the revival is readable"


run_test(check_snapshots)
