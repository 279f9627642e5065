"""The store's hosts are put back from snapshots from before a growth, so the store elects a leader.
It must report the rollback and change nothing, until a restore repairs it. With --control, nothing is put back.
"""
# Properties: seconds=30
import os
import shutil

from harness import (
    IS_CONTROL,
    Cluster,
    count_read_results,
    publish_files,
    remove_host_marks,
    require,
    run_test,
    wait_until,
)


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client()
    paths = [f"/directory-{index}/file" for index in range(40)]
    for path in paths:
        require(client.mkdir(os.path.dirname(path), 0o755) == 0, "mkdir failed")
    publish_files(client, paths)
    store_members = cluster.list_store_members()
    cluster.stop_nodes(*(node.name for node in store_members))
    for node in store_members:
        shutil.copytree(node.data_directory, node.data_directory + ".copy")
        node.start()
    cluster.start_servers(3)
    cluster.run_checked("add-servers")
    cluster.run_checked("rebalance", "wait", "--timeout", "60s")
    if not IS_CONTROL:
        cluster.stop_nodes(*(node.name for node in store_members))
        for node in store_members:
            node.erase_disk()
            os.rename(node.data_directory + ".copy", node.data_directory)
            remove_host_marks(node.data_directory)
            node.start()
        if not wait_until(lambda: "went back in time" in cluster.run_admin("status", is_quiet=True).stdout, 60, 1):
            return "the status does not report the rollback"
        if cluster.run_admin("rebalance", "pause").returncode == 0:
            return "the store accepted a change after its rollback"
        cluster.run_checked("backup", "configuration.backup")
        cluster.restart_store_empty()
        cluster.run_checked("restore", "configuration.backup")
    if not cluster.wait_until_healthy() or cluster.get_set(2) is None:
        return "the store is not healthy, or lacks set 2"
    counts = count_read_results(cluster, paths)
    if counts != {"intact": len(paths)}:
        return f"reads give {counts}"


run_test(check_promise)
