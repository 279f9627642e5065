"""Callers outside their mount's PID namespace use a wide directory, so each of their paths needs its exact times.
That must ask no other set while the directory is unchanged, or while only their own mount changes it.
Another client's change must then still advance the modification time.
"""
# Properties: seconds=15 timeout=300
import itertools
import os

from harness import LocalCluster, log, publish_files, require_within, run_test, wait_until, write_file


def count_share_requests(cluster):
    counts = cluster.get_counters()["request_counts"]
    return counts.get("get_directory_time", 0) + counts.get("lease_share", 0)


def list_violations():
    cluster = LocalCluster(6, mount_options="allow_other")
    client = cluster.connect_client(raises_errors=True)
    client.mkdir("/wide", 0o755)
    publish_files(client, [f"/wide/file{index}" for index in range(2100)], size=1)
    path = cluster.mount_volume(prefix=["unshare", "-p", "-f"]) + "/wide"
    require_within(lambda: os.stat(path).st_nlink == 1, 60, "the directory is wide")
    indexes = itertools.count()

    def stat_file():
        os.stat(f"{path}/file0")

    def publish_file():
        name = f"{path}/new{next(indexes)}"
        write_file(name + ".tmp", b"content")
        os.rename(name + ".tmp", name)

    def count_polls(call):
        initial_count = count_share_requests(cluster)
        for _ in range(50):
            call()
        count = count_share_requests(cluster) - initial_count
        log(f"50 calls of {call.__name__} polled {count} shares")
        return count

    violations = []
    for call in (stat_file, publish_file):
        if not wait_until(lambda: count_polls(call) == 0, 30, 0.5):
            violations.append(f"{call.__name__} keeps asking every set")
        previous_time = os.stat(path).st_mtime_ns
        client.mkdir(f"/wide/{call.__name__}", 0o755)
        if os.stat(path).st_mtime_ns <= previous_time:
            violations.append(f"the modification time lacks a change after {call.__name__}")
    return violations


run_test(list_violations)
