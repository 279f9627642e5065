"""A hole or a truncation removes all bytes of a partly written block. fsck must be clean after a lossless revival.

With --repair, a check of all files replaces the revival. With --control, there is neither.
In each case fsck must be clean once the files have been accepted.
"""
# Properties: seconds=15 variant=repair
import os
import sys

from harness import IS_CONTROL, MIB, Cluster, make_directory_on_set, require, run_test, wait_until


def check_fsck():
    cluster = Cluster(request_timeout="60s")
    cluster.create_volume(6)
    client = cluster.connect_client(raises_errors=True)
    library = client.library
    directory = make_directory_on_set(cluster, client, "directory", 2)
    punched, truncated = directory + "/punched", directory + "/truncated"
    file = client.open_file(punched, os.O_RDWR | os.O_CREAT)
    for offset in (2 * MIB, 3 * MIB):
        library.write_range(file, b"a" * 100, offset)
    library.punch_hole(file, 2 * MIB, 100)
    library.close(file)
    file = client.open_file(truncated, os.O_RDWR | os.O_CREAT)
    library.write_range(file, b"a" * 5000, 2 * MIB + 100)
    library.ftruncate(file, 2 * MIB + 50)
    library.close(file)
    contents = {path: client.read_file(path) for path in (punched, truncated)}
    require(wait_until(lambda: cluster.run_admin("fsck", "--require-all-replicas").returncode == 0, 60),
            "fsck is not clean before the revival")
    if "--repair" in sys.argv:
        cluster.run_admin("fsck", "--repair", "--force")
    elif not IS_CONTROL:
        survivor, *lost_members = [cluster[name] for name in cluster.list_members(2)]
        cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    report = cluster.run_admin("fsck").stdout
    cluster.run_checked("fsck", "--accept", directory)
    client = cluster.connect_client(raises_errors=True)
    require(all(client.read_file(path) == content for path, content in contents.items()), "a file has changed")
    if cluster.run_admin("fsck").returncode != 0:
        return "fsck is not clean after the files have been accepted"
    return "suspect_content" in report and "fsck reports intact files as suspect_content"


run_test(check_fsck)
