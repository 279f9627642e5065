"""One old file is renamed from set 1 to set 2, and one the other way. Set 2 is revived from a member that missed both
renames, which leaves one file no name and the other two. After the recovery, one of the two names is removed.
With --control, the member stops after the renames.
With --exact-names, each file must have exactly one of its two names.
A directory whose inode is on set 2 also moves within set 1, which leaves it a wrong parent id.
"""
# Properties: seconds=20
import signal
import sys
import time

from harness import IS_CONTROL, Cluster, make_directory_on_set, read_file, require, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    client = cluster.connect_client()
    intact, revived = (make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2))
    renames = {f"{intact}/received": f"{revived}/received", f"{revived}/sent": f"{intact}/sent"}
    require(all(client.publish_file(path, b"content") == 0 for path in renames), "publish failed")
    inode_numbers = {path: client.get_inode_number(path) for path in renames}
    moved, parent = (make_directory_on_set(cluster, client, *item) for item in (("moved", 2), ("parent", 1)))
    require(client.publish_file(f"{moved}/file", b"content") == 0, "publish failed")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")  # The survivor has the files.
    if not IS_CONTROL:
        survivor.stop(signal.SIGTERM)
    require(all(client.rename(*paths, 0) == 0 for paths in renames.items()), "rename failed")
    require(client.rename(moved, parent + moved, 0) == 0, "the rename of the directory failed")
    time.sleep(3)
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    cluster.run_checked("fsck", "--accept", f"{intact}/sent")  # It may have been written just before its rename.
    client = cluster.connect_client()
    if "--exact-names" in sys.argv:
        for paths in renames.items():
            if (results := [client.read_file(path) for path in paths]).count(b"content") != 1:
                return f"{paths[0]} does not have exactly one of its names: {results=}"
        return None
    mount_path = cluster.mount_volume()
    report = cluster.run_admin("fsck")
    client.unlink(f"{revived}/sent")
    for old_path, new_path in renames.items():
        results = [client.read_file(path) for path in (old_path, new_path, f"/lost+found/{inode_numbers[old_path]}")]
        if results.count(b"content") != 1:
            return f"{old_path} does not have exactly one name: {results=}"
    if report.returncode != 0:
        return f"the volume is not clean after the recovery: {report.stdout}"
    if read_file(f"{mount_path}{parent}{moved}/file") != b"content":
        return "the file in the moved directory has other content"


run_test(check_promise)
