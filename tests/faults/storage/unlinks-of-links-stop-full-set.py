"""Another program fills the disks of a set, and one of two links of many large records is then removed.

Those unlinks free nothing, so some may give ENOSPC. The removal of files with content must still return space.
With --control, the links stay.
"""
# Properties: seconds=40 needs=loop
import errno
import os

from harness import IS_CONTROL, MIB, Cluster, log, run_test, wait_until
from harness.full_set import fill_set, take_free_space

VALUE_SIZE = 50_000
PATHS = [f"/file{index}" for index in range(160)]


def check_removals():
    cluster = Cluster("90s", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, 128)
    cluster.create_volume(3)
    writer, client = cluster.connect_client(raises_errors=True), cluster.connect_client()
    for path in PATHS:
        writer.publish_file(path)
        writer.link(path, path + "-link")
        writer.setxattr(path, "user.a", os.urandom(VALUE_SIZE), VALUE_SIZE, 0)
    fill_set(client)
    take_free_space(cluster)
    results = [] if IS_CONTROL else [client.unlink(path + "-link") for path in PATHS]
    log(f"success_count={results.count(0)}")
    if errors := set(results) - {0, -errno.ENOSPC}:
        return f"shoal_unlink of a link returned {errors}"
    for name in client.list_directory("/")[1]:
        if name.startswith("large") and (result := client.unlink("/" + name)):
            return f"shoal_unlink of /{name} returned {result}"
    if not wait_until(lambda: client.publish_file("/new", os.urandom(MIB)) == 0, 90):
        return "the set refuses writes 90 s after the removals"


run_test(check_removals)
