"""A snapshot holds the space of overwritten files until the volume is full. The status must name it as the cause, and
its removal must make the volume writable again.
"""
# Properties: seconds=40
import errno
import os

from harness import MIB, Cluster, require, require_within, run_test
from harness.full_set import fill_set

FILE_COUNT = 16


def check_promise():
    cluster = Cluster(capacity="64MiB")
    cluster.start_store()
    cluster.start_servers(3)
    cluster.run_checked("create-volume", "--spares", 0)
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    cluster.run_checked("project", "create", "/genomes")
    client = cluster.connect_client()
    files = [client.open_file(f"/genomes/{index}", os.O_CREAT | os.O_RDWR) for index in range(FILE_COUNT)]
    for step in "snapshot", "overwrite":
        for file in files:
            require(client.library.write_range(file, os.urandom(MIB), 0) == MIB, f"a write before the {step} failed")
            require(client.library.fsync(file) == 0, "fsync failed")
        if step == "snapshot":
            cluster.run_checked("snapshot", "create", "/genomes", "old")
    fill_set(client)

    def has_warning():
        return any("snapshots hold 16" in text and "/genomes" in text for text in cluster.get_status()["warnings"])

    require_within(has_warning, 30, "the warning about snapshots")
    if (result := client.publish_file("/new", os.urandom(MIB))) != -errno.ENOSPC:
        return f"a publish to the full volume gave {result}"
    cluster.run_checked("snapshot", "remove", "/genomes", "old")
    require_within(lambda: client.publish_file("/new", os.urandom(MIB)) == 0, 30, "a publish after the removal")
    for index in range(FILE_COUNT // 2):
        if result := client.publish_file(f"/new{index}", os.urandom(MIB)):
            return f"publish {index} after the snapshot's removal gave {result}"
    cluster.run_checked("fsck")


run_test(check_promise)
