"""Files with long names and large attributes are unlinked under a snapshot on full disks. Each unlink adds history and
frees nothing. The servers must stay up, and the snapshot's removal must make the volume writable again.
"""
# Properties: seconds=60
import errno
import os

from harness import MIB, Cluster, log, require, require_within, run_test
from harness.full_set import fill_set

DISK_SIZE_MIB = 128
FILE_COUNT = 600
ATTRIBUTE_SIZE = 32768


def check_promise():
    cluster = Cluster()
    cluster.start_store()
    for index in range(3):
        cluster.create_disk(f"s{index + 1}", DISK_SIZE_MIB)
    cluster.start_servers(3)
    cluster.run_checked("create-volume", "--spares", 0)
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    root = cluster.mount_volume()
    paths = [f"{root}/{index:0200}" for index in range(FILE_COUNT)]
    for path in paths:
        os.mknod(path)
        os.setxattr(path, "user.data", os.urandom(ATTRIBUTE_SIZE))
    client = cluster.connect_client()
    fill_set(client)
    cluster.run_checked("snapshot", "create", "/", "full")
    try:
        while paths:
            os.unlink(paths[-1])
            paths.pop()
    except OSError as error:
        require(error.errno == errno.ENOSPC, f"an unlink failed with {error}")
    log(f"unlinked_count={FILE_COUNT - len(paths)}")
    if not paths:
        return "all unlinks were admitted, although their history exceeds the reserve"
    if (health := cluster.get_status()["health"]) != "healthy":
        return f"the unlinks have left the volume with {health=}"
    cluster.run_checked("snapshot", "remove", "/", "full")
    require_within(lambda: client.unlink("/large0") == 0, 30, "an unlink after the snapshot's removal")
    for index in range(1, 16):
        os.unlink(f"{root}/large{index}")
    require_within(lambda: client.publish_file("/new", os.urandom(MIB)) == 0, 60, "a publish")
    cluster.run_checked("fsck")


run_test(check_promise)
