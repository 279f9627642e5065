"""Files that release 0.4.0 has marked have no data in their holes after the upgrade and their acceptance, and a
recovery without a loss does not mark them again. A forced recovery repairs the holes of those that 0.4.0 has accepted.

With --accepted, such a file is copied without that recovery.
With --control, the tested build marks the files. The fixture is the output of a build of commit 9c76d03b.
"""
# Properties: seconds=30 variant=accepted variant_seconds=5
import signal
import sys

from harness import MIB, Cluster, make_directory_on_set, read_file, require, run_command, run_test
from harness.fixtures import start_from_fixture

FILE_SIZE = 16 * MIB
# The revived set 2 has lost the block maps of the first two, and chunks of the third.
INODE_SET_IDS = {"/preallocated": 2, "/accepted": 2, "/extended": 1}


def create_marked_files(cluster):
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    client = cluster.connect_client(raises_errors=True)
    for index, (path, set_id) in enumerate(INODE_SET_IDS.items()):
        first_path = make_directory_on_set(cluster, client, f"directory{index}-", set_id) + path
        client.publish_file(first_path, b"oooo")
        client.rename(first_path, path, 0)
        if set_id == 2:
            client.truncate(path, FILE_SIZE)
    *lost_members, survivor = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    for path in INODE_SET_IDS:
        client.write_file(path, b"n" * (FILE_SIZE - MIB), MIB)
    client.disconnect()
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    report = cluster.run_admin("fsck").stdout
    require(all(f"path: {path}\n" in report for path in INODE_SET_IDS), f"not all files are suspect: {report}")
    cluster.run_checked("fsck", "--accept", "/accepted")


def compare_copy(mount_point, path):
    content = read_file(mount_point + path)
    require(b"n" in content, f"{path} has none of the new bytes")
    run_command("cp", mount_point + path, "copy")
    copy = read_file("copy")
    return copy != content and f"cp has copied {copy.count(b'n')} of the {content.count(b'n')} new bytes of {path}"


def check_files():
    cluster = Cluster("60s")
    start_from_fixture(cluster, "marked-files", create_marked_files)
    if "--accepted" in sys.argv:
        return compare_copy(cluster.mount_volume(), "/accepted")
    for path in "/preallocated", "/extended":
        cluster.run_checked("fsck", "--accept", path)
    failures = [compare_copy(cluster.mount_volume("before"), "/preallocated")]
    cluster.run_admin("fsck", "--repair", "--force")
    report = cluster.run_admin("fsck").stdout
    failures += [f"{path} was marked again" for path in ("/preallocated", "/extended") if f"path: {path}\n" in report]
    cluster.run_checked("fsck", "--accept", "/")
    failures.append(compare_copy(cluster.mount_volume("after"), "/accepted"))
    return "; ".join(filter(None, failures))


run_test(check_files)
