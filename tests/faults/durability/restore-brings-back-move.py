"""Restores a backup with a move that never started, and whose destination has since been removed.

With --control, the second restore uses the backup without the move.
"""
import itertools
import time

# Properties: seconds=50
from harness import IS_CONTROL, Cluster, block_connections, require, require_timing, run_test, wait_until


def restore_store(cluster, backup_path):
    cluster.restart_store_empty()
    for node in cluster.list_nodes("server"):
        if not node.is_running():
            node.start()
    cluster.run_checked("restore", backup_path)
    require(cluster.wait_until_healthy(30), "the restore did not finish")


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    source_members = cluster.list_nodes("server")
    cluster.run_checked("rebalance", "pause")
    new_names = cluster.start_servers(3)
    cluster.run_checked("add-servers")
    time.sleep(2)
    require(cluster.wait_until_healthy(), "set 2 is not healthy")
    cluster.run_checked("backup", "without-move.backup")
    # The store plans a move only while the source's last heartbeats name a leader, so it must not hear of an election.
    store_members = cluster.list_store_members()
    block_connections(itertools.product(source_members, store_members))
    cluster.stop_nodes(*(node.name for node in source_members))
    block_connections([])
    cluster.run_checked("rebalance", "resume")
    time.sleep(1)  # Two passes of the controller.
    is_source_alive = {node.name for node in source_members} <= cluster.list_live_servers()
    is_move_recorded = wait_until(lambda: any("new_move_count=1" in node.read_log() for node in store_members), 10)
    require_timing(is_move_recorded or is_source_alive, "the source's heartbeats expired before a move was recorded")
    require(is_move_recorded, "no move was recorded")
    cluster.run_checked("backup", "with-move.backup")

    restore_store(cluster, "without-move.backup")
    cluster.run_checked("drain-set", 2)
    require(wait_until(lambda: cluster.get_set(2) is None, 20), "set 2 was not removed")
    time.sleep(3)
    restore_store(cluster, "without-move.backup" if IS_CONTROL else "with-move.backup")
    cluster.run_checked("rebalance", "resume")
    cluster.run_checked("add-servers", *new_names)
    exit_code = cluster.run_admin("rebalance", "wait", "--timeout", "30s", is_quiet=True).returncode
    cluster.run_admin("status")
    if exit_code != 0:
        return "a move to the removed set 2 blocks the rebalance"


run_test(check_promise)
