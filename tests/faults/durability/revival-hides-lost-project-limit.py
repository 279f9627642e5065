"""A project's home is revived from a member that missed a new limit. fsck names that project until it is accepted, and
no project of another set.
"""
# Properties: seconds=45
import json
import signal

from harness import Cluster, require, run_test


def check_report():
    cluster = Cluster()
    cluster.create_volume(6)
    set_ids = {}
    while set(set_ids.values()) != {1, 2}:
        cluster.run_checked("project", "create", path := f"/project{len(set_ids)}")
        set_ids[path] = cluster.locate_path(path)["inode"]["set_id"]
    expected_paths = sorted(path for path, set_id in set_ids.items() if set_id == 2)
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    cluster.run_checked("project", "set", expected_paths[0], "--max-bytes", "1GiB")
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    faults = json.loads(cluster.run_admin("fsck", "--json").stdout)["faults"]
    if sorted((fault["kind"], fault["paths"]) for fault in faults) != [
        ("suspect_project", [path]) for path in expected_paths
    ]:
        return f"the home of {expected_paths} has lost a limit, and fsck reports {faults}"
    for path in expected_paths:
        cluster.run_checked("fsck", "--accept", path)
    return cluster.run_admin("fsck").returncode != 0 and "fsck is not clean after the projects have been accepted"


run_test(check_report)
