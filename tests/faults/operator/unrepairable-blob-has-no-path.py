"""The survivor of a revival has one damaged block, so `status --check` fails until that file is removed.
`fsck --scrub` must print its path. With --control, no block is damaged.
"""

# Properties: seconds=20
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
    result = cluster.run_admin("fsck", "--scrub", "--request-timeout", "4s")
    if result.returncode != 0 and paths[3] not in result.stdout:
        return f"fsck does not name {paths[3]}, and health={cluster.get_status()['health']}: {result.stdout}"
    if (result.returncode == 0) != IS_CONTROL:
        return f"fsck exited with {result.returncode}"


run_test(check_promise)
