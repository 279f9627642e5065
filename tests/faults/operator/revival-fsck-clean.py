"""Revives a set from a member that missed the truncation or removal of 4 MiB files. With --control, that member stays
up.
"""
import signal
import time

# Properties: seconds=40
from harness import IS_CONTROL, Cluster, require, run_test, wait_until

FILE_SIZE = 4 << 20


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    client = cluster.connect_client()
    paths = [f"/d{index}/file" for index in range(32)]
    for path in paths:
        require(
            client.mkdir(path[:-5], 0o755) == 0 and client.publish_file(path, b"A" * FILE_SIZE) == 0, "publish failed"
        )
    survivor, *lost_nodes = (cluster[name] for name in cluster.get_set(2)["servers"])
    time.sleep(2)
    if not IS_CONTROL:
        survivor.stop(signal.SIGTERM)
    require(all(client.truncate(path.encode(), 0) == 0 for path in paths[:16]), "truncate failed")
    require(all(client.unlink(path) == 0 for path in paths[16:]), "unlink failed")
    client.disconnect()
    time.sleep(12)
    for node in lost_nodes:
        node.erase_disk()
    for node in lost_nodes if IS_CONTROL else [survivor, *lost_nodes]:
        node.start()
    require(
        wait_until(
            lambda: cluster.run_admin("revive-set", 2, "--accept-data-loss", is_quiet=True).returncode == 0, 40, 1
        ),
        "no revival",
    )
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    if cluster.run_admin("fsck", "--scrub").returncode != 0:
        return None

    client = cluster.connect_client()
    contents = {path: client.read_file(path, FILE_SIZE) for path in paths}
    damaged_count = sum(content not in (-2, b"", b"A" * FILE_SIZE) for content in contents.values())
    failed_count = sum(client.write_file(path, b"B" * FILE_SIZE) == -5 for path in paths if contents[path] != -2)
    if damaged_count or failed_count:
        return (
            f"fsck reports Clean, but {damaged_count} files have zeros in place of content, and writes to"
            f" {failed_count} fail with EIO"
        )


run_test(check_promise)
