"""A set is revived from a member that missed the overwrite of a small file. The file must have the new content, or
fsck must report a fault. With --snapshot, the member missed the creation of a snapshot of `/` instead.
With --control, it missed nothing.
"""
# Properties: seconds=40 variant=snapshot
import json
import signal
import sys

from harness import IS_CONTROL, Cluster, require, run_test

HAS_SNAPSHOT = "--snapshot" in sys.argv


def check_report():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    client.publish_file("/file", b"old")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members())
    cluster.run_checked("fsck", "--require-all-replicas")
    if not IS_CONTROL:
        survivor.stop(signal.SIGTERM)
    client.write_file("/file", b"new")
    if HAS_SNAPSHOT:
        cluster.run_checked("snapshot", "create", "/", "acknowledged")
    client.disconnect()
    if IS_CONTROL:
        cluster.run_checked("fsck", "--require-all-replicas")
    cluster.revive_set(1, survivor, lost_members)
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    if HAS_SNAPSHOT:
        is_lost = "acknowledged" not in cluster.run_checked("snapshot", "list", "/").stdout
    else:
        is_lost = cluster.connect_client().read_file("/file") == b"old"
    faults = json.loads(cluster.run_admin("fsck", "--json").stdout)["faults"]
    return is_lost and not faults and "an acknowledged change is lost, but fsck is clean"


run_test(check_report)
