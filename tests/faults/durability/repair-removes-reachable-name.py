"""A directory moves out of its parent, which is then removed. Both inodes are on set 2, whose survivor misses that.
The recovery must keep the name on the intact set. With --control, the former parent is on the intact set.
"""
# Properties: seconds=20
import signal
import time

from harness import IS_CONTROL, Cluster, make_directory_on_set, require, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    client = cluster.connect_client()
    results, staging, job = (
        make_directory_on_set(cluster, client, *item)
        for item in (("results", 1), ("staging", 1 if IS_CONTROL else 2), ("job", 2))
    )
    require(client.publish_file(f"{job}/file", b"content") == 0, "publish failed")
    require(client.rename(job, staging + job, 0) == 0, "rename failed")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    require(client.rename(staging + job, results + job, 0) == 0 and client.rmdir(staging) == 0, "the move failed")
    time.sleep(3)
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    path = f"{results}{job}/file"
    require(cluster.connect_client().read_file(path) == b"content", "the revival lost the path")
    cluster.run_admin("fsck", "--repair")
    if (result := cluster.connect_client().read_file(path)) != b"content":
        return f"the repair removed the only reachable path {path}: {result=}"


run_test(check_promise)
