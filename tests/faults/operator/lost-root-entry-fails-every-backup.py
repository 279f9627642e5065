"""shoal-backup-project must exit with 0 for an intact project while /lost+found has no entry.

Trigger: a revival has lost an unrelated directory whose name is in the volume's root. With --control, it has lost none.
"""
# Properties: seconds=60
import signal
import subprocess

from harness import IS_CONTROL, Cluster, make_directory_on_set, read_file, require, run_test
from harness.backup import get_latest_generation, start_backup


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    cluster.run_checked("project", "create", "/genomes")
    client = cluster.connect_client(raises_errors=True)
    client.publish_file("/genomes/sample", b"sample")
    set_id = 3 - cluster.locate_path("/")["inode"]["set_id"]
    *lost_members, survivor = (cluster[name] for name in cluster.list_members(set_id))
    cluster.run_checked("fsck", "--require-all-replicas")
    if not IS_CONTROL:
        survivor.stop(signal.SIGTERM)
    make_directory_on_set(cluster, client, "unrelated", set_id)
    cluster.run_checked("fsck")
    cluster.revive_set(set_id, survivor, lost_members)
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    backup = start_backup(cluster, stderr=subprocess.PIPE, text=True)
    message = backup.communicate(timeout=120)[1]
    require(read_file(get_latest_generation() + "/sample") == b"sample", f"the project was not saved: {message}")
    return backup.returncode != 0 and f"the complete backup exited with {backup.returncode} and {message=}"


run_test(check_promise)
