"""A revival of a wide directory's home restores a share lease that had been recalled, so the other set is attached.
Each later change must advance the modification time.
"""
# Properties: seconds=25 timeout=300
import os
import signal

from harness import Cluster, make_directory_on_set, publish_files, require, require_within, run_test


def count_share_requests(cluster):
    counts = cluster.get_counters()["request_counts"]
    return counts.get("get_directory_time", 0) + counts.get("lease_share", 0)


def list_violations():
    cluster = Cluster(request_timeout="60s")
    cluster.start_store()
    cluster.start_servers(6)
    cluster.run_checked("create-volume", "--widening-threshold", 40)
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    client = cluster.connect_client(raises_errors=True)
    directory = make_directory_on_set(cluster, client, "directory", 2)
    publish_files(client, [f"{directory}/old{index}" for index in range(50)])
    path = cluster.mount_volume() + directory
    require_within(lambda: os.stat(path).st_nlink == 1, 60, "the directory is wide")

    def has_share_lease():
        initial_count = count_share_requests(cluster)
        for _ in range(10):
            os.stat(path)
        return count_share_requests(cluster) == initial_count

    require_within(has_share_lease, 60, "a share lease")
    survivor, *lost_members = [cluster[name] for name in cluster.list_members(2)]
    cluster.run_admin("fsck", "--require-all-replicas", is_quiet=True)
    survivor.stop(signal.SIGTERM)
    publish_files(client, [f"{directory}/lost{index}" for index in range(20)])
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")

    paths = [cluster.mount_volume() + directory for _ in range(2)]
    client = cluster.connect_client(raises_errors=True)
    stale_count = 0
    for index in range(30):
        previous_times = {path: os.stat(path).st_mtime_ns for path in paths}
        client.publish_file(f"{directory}/new{index}")
        stale_count += sum(os.stat(path).st_mtime_ns <= previous_times[path] for path in paths)
    return [f"{stale_count} modification times lack a change"] if stale_count else []


run_test(list_violations)
