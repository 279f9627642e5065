"""The survivor of a revival has one damaged block. The set is then drained. With --control, no block is damaged."""
# Properties: seconds=100
import errno
import os
import signal
import time

from harness import IS_CONTROL, Cluster, make_content, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client()
    paths = [f"/d{index}/file" for index in range(40)]
    for path in paths:
        require(
            client.mkdir(path[:-5], 0o755) == 0 and client.publish_file(path, make_content(path, 100_000)) == 0,
            "publish failed",
        )
    time.sleep(3)
    for node in cluster.list_nodes("server"):
        node.stop(signal.SIGTERM)
    for entry in [] if IS_CONTROL else os.scandir(cluster["s1"].data_directory + "/segments"):
        with open(entry.path, "r+b") as segment:
            if (offset := segment.read().find(make_content(paths[3], 100))) >= 0:
                segment.seek(offset)
                segment.write(b"damage")
    cluster["s2"].erase_disk()
    cluster["s3"].erase_disk()
    for node in cluster.list_nodes("server"):
        node.start()
    require(
        wait_until(
            lambda: cluster.run_admin("revive-set", 1, "--accept-data-loss", is_quiet=True).returncode == 0, 40, 1
        ),
        "no revival",
    )
    require(wait_until(lambda: cluster.get_set(1)["health"] == "healthy", 30), "the revived set is not healthy")
    require(wait_until(lambda: cluster.get_status()["health"] != "recovering", 60), "the recovery has not ended")
    expected_health = "healthy" if IS_CONTROL else "degraded"
    if not wait_until(lambda: cluster.get_status()["health"] == expected_health, 30):
        return f"the cluster's health is not {expected_health}"
    cluster.start_servers(3)
    cluster.run_checked("add-servers")
    cluster.run_checked("drain-set", 1)
    if cluster.run_admin("rebalance", "wait", "--timeout", "45s", is_quiet=True).returncode != 0:
        cluster.run_admin("status")
        cluster.run_admin("fsck", "--scrub", "--request-timeout", "5s")
        return "one unreadable blob stops the set's move, and no command names the cause or the file"
    client = cluster.connect_client()
    for path in paths:
        if client.read_file(path) != (
            -errno.EIO if path == paths[3] and not IS_CONTROL else make_content(path, 100_000)
        ):
            return f"after the move, a read of {path} has a wrong result"


run_test(check_promise)
