"""Restores a backup that was taken after `remove-server`, while the replacement is unfinished.

With --control, the store is not restored.
"""
import signal
import time

# Properties: seconds=20
from harness import IS_CONTROL, Cluster, publish_files, require, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(4, 1)
    publish_files(cluster.connect_client(), [f"/file-{index}" for index in range(20)])
    replica_set = cluster.get_set(1)
    removed_name = next(name for name in replica_set["servers"] if name != replica_set["leader"])
    spare = next(node for node in cluster.list_nodes("server") if node.name not in replica_set["servers"])
    spare.process.send_signal(signal.SIGSTOP)  # Stands in for a long rebuild.
    cluster.run_with_paused_spares([spare], "remove-server", removed_name)
    time.sleep(2)
    cluster.run_checked("backup", "configuration.backup")
    if not IS_CONTROL:
        cluster.restart_store_empty()
        cluster.run_checked("restore", "configuration.backup")
    time.sleep(4)
    spare.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    require(cluster.wait_until_healthy(), "the cluster is not healthy")
    cluster.run_admin("status", "--check", "--servers")
    if removed_name in cluster.get_set(1)["servers"]:
        return f"`status --check` succeeds, and the removed server {removed_name} is a member again"


run_test(check_promise)
