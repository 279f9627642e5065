"""The store's hosts are put back from snapshots taken just before a drain, whose move is still running.
The administrator then drains two sets. With --control, the first drain is omitted.
"""
# Properties: seconds=80
import os
import time

from harness import (
    IS_CONTROL,
    Cluster,
    count_read_results,
    log,
    publish_files,
    remove_host_marks,
    require,
    run_test,
    wait_until,
)

FILE_SIZE = 200_000


def check_promise():
    cluster = Cluster()
    cluster.create_volume(9)
    client = cluster.connect_client()
    paths = [f"/d{index}/file" for index in range(150)]
    for path in paths:
        require(client.mkdir(os.path.dirname(path), 0o755) == 0, "mkdir failed")
    publish_files(client, paths, FILE_SIZE)
    cluster.run_checked("rebalance", "pause")
    time.sleep(3)
    store_members = cluster.list_store_members()
    for node in store_members:
        node.copy_data_directory()
    if not IS_CONTROL:
        for arguments in (("drain-set", 3), ("rebalance", "limit", "1MiB"), ("rebalance", "resume")):
            cluster.run_checked(*arguments)
    time.sleep(1)

    cluster.stop_nodes(*(node.name for node in store_members))
    for node in store_members:
        node.erase_disk()
        os.rename(node.data_directory + ".copy", node.data_directory)
        remove_host_marks(node.data_directory)
        node.start()
    time.sleep(15)
    require(wait_until(lambda: "DOWN" not in cluster.run_admin("status").stdout, 60, 1), "the store has no leader")
    if "went back in time" in cluster.run_admin("status").stdout:
        return log("the store reports the rollback")

    for arguments in (("drain-set", 3), ("drain-set", 1), ("rebalance", "resume")):
        cluster.run_admin(*arguments)
    time.sleep(15)
    cluster.run_admin("status", "--check")
    counts = count_read_results(cluster, paths, FILE_SIZE)
    if counts != {"intact": len(paths)}:
        health = cluster.get_status()["health"]
        cluster.run_checked("backup", "configuration.backup")
        cluster.restart_store_empty()
        cluster.run_admin("restore", "configuration.backup")
        time.sleep(15)
        cluster.run_admin("status", "--check")
        later_counts = count_read_results(cluster, paths, FILE_SIZE)
        return f"reads give {counts} with health={health}, and {later_counts} after a restore"


run_test(check_promise)
