"""The survivor has the creation of a temporary file, and misses its write and its rename to an intact set.
The published name must give EIO, not an empty file, until it is accepted. With --control, the survivor misses nothing.
"""
# Properties: seconds=15
import errno
import signal
import time

from harness import IS_CONTROL, Cluster, make_directory_on_set, read_file, require, run_test


def read_on_mount(path):
    try:
        return read_file(path)
    except OSError as error:
        return -error.errno


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    client = cluster.connect_client(raises_errors=True)
    intact, revived = (make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2))
    client.publish_file(temporary_path := revived + "/temporary")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    if not IS_CONTROL:
        survivor.stop(signal.SIGTERM)
    client.write_file(temporary_path, b"content")
    client.rename(temporary_path, path := intact + "/published", 0)
    time.sleep(3)
    client.publish_file(revived + "/later")
    cluster.run_checked("fsck")
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    mount_point = cluster.mount_volume()
    results = [cluster.connect_client().read_file(path), read_on_mount(mount_point + path)]
    if results != [b"content" if IS_CONTROL else -errno.EIO] * 2:
        return f"the library and the mount read {results=}"
    cluster.run_checked("fsck", "--accept", path)
    if (result := read_on_mount(mount_point + path)) != (b"content" if IS_CONTROL else b""):
        return f"the accepted file differs from the survivor's: {result=}"


run_test(check_promise)
