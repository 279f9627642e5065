"""Revives the source of an unfinished move from a member that was down during part of the copy.

With --control, that member stays up.
"""
import collections
import os
import signal
import time

# Properties: seconds=30
from harness import IS_CONTROL, Cluster, log, make_content, require, require_timing, run_test, wait_until

FILE_SIZE = 200_000


def get_exported_bytes(cluster):
    servers = cluster.get_counters()["servers"]
    return sum(server.get("exported_bytes", 0) for server in servers)


def read_versions(cluster, paths):
    client = cluster.connect_client()
    versions = {}
    for path in paths:
        content = client.read_file(path)
        known_contents = {make_content(path + version, FILE_SIZE): version for version in ("old", "new")}
        versions[path] = (
            os.strerror(-content) if isinstance(content, int) else known_contents.get(content, "other content")
        )
    log("files by result:", dict(collections.Counter(versions.values())))
    return versions


def check_promise():
    cluster = Cluster()
    cluster.create_volume(5, 2)
    client = cluster.connect_client()
    paths = [f"/d{index}/file" for index in range(200)]
    for path in paths:
        require(client.mkdir(path[:-5], 0o755) == 0, "mkdir failed")
        require(client.publish_file(path, make_content(path + "old", FILE_SIZE)) == 0, "publish failed")
    source = cluster.get_set(1)
    survivor = next(name for name in source["servers"] if name != source["leader"])
    lost_names = [name for name in source["servers"] if name != survivor]

    cluster.run_checked("rebalance", "limit", "1MiB")
    cluster.start_servers(3)
    cluster.run_checked("add-servers")
    require(wait_until(lambda: get_exported_bytes(cluster) > 2_000_000, 30), "the move did not start")
    if not IS_CONTROL:
        log("stopping", survivor, "which has logged the start of the move")
        cluster[survivor].stop(signal.SIGTERM)
    for path in paths:
        require(client.write_file(path, make_content(path + "new", FILE_SIZE)) == 0, "the overwrite failed")
    require(wait_until(lambda: get_exported_bytes(cluster) > 12_000_000, 40), "the move made no progress")
    # The pause only makes the state between the revival and the end of the move observable.
    cluster.run_checked("rebalance", "pause")
    require_timing(cluster.get_set(2)["slot_count"] == 0, "the move ended too early")

    log("losing", lost_names)
    time.sleep(1)
    for name in lost_names:
        cluster[name].stop()
    for name in lost_names:
        cluster[name].erase_disk()
        cluster[name].start()
    if not IS_CONTROL:
        cluster[survivor].start()
    require(
        wait_until(lambda: cluster.run_admin("revive-set", 1, "--dry-run", is_quiet=True).returncode == 0, 40, 1),
        "no revival",
    )
    require(cluster.run_admin("revive-set", 1, "--accept-data-loss").returncode == 0, "revive-set failed")
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    expected_versions = read_versions(cluster, paths)
    log("fsck:", *cluster.run_admin("fsck", is_quiet=True).stdout.splitlines()[-1:])

    cluster.run_checked("rebalance", "limit", 0)
    cluster.run_checked("rebalance", "resume")
    if cluster.run_admin("rebalance", "wait", "--timeout", "40s", is_quiet=True).returncode != 0:
        return "the move does not finish"
    versions = read_versions(cluster, paths)
    log("fsck:", *cluster.run_admin("fsck", is_quiet=True).stdout.splitlines()[-4:])
    log("health:", cluster.get_status()["health"])
    lost_count = sum(
        versions[path] != expected_versions[path] or versions[path] not in ("old", "new") for path in paths
    )
    if lost_count:
        return f"{lost_count} of {len(paths)} files that the survivor held were destroyed by the end of the move"


run_test(check_promise)
