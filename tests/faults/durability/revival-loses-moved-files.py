"""A member of set 2 stops during a move to that set, and set 2 is revived from it after the handoff. All files are
older than the move. With --control, that member stops only after the move.
"""
# Properties: seconds=30
import signal
import time

from harness import IS_CONTROL, Cluster, count_read_results, publish_files, require, require_within, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client()
    paths = [f"/d{index}/file" for index in range(60)]
    require(all(client.mkdir(path[:-5], 0o755) == 0 for path in paths), "mkdir failed")
    publish_files(client, paths, 200_000)
    cluster.run_checked("rebalance", "limit", "256KiB")
    survivor, *lost_members = [cluster[name] for name in cluster.start_servers(3)]
    cluster.run_checked("add-servers")

    def has_handed_off():
        is_waiting = any("lacks committed changes" in text for text in cluster.get_status().get("warnings", []))
        return is_waiting or cluster.get_set(2)["slot_count"] > 0

    cluster.wait_for_move_start()
    if not IS_CONTROL:
        survivor.stop(signal.SIGTERM)
    cluster.run_checked("rebalance", "limit", 0)
    require_within(has_handed_off, 60, "the handoff")
    time.sleep(3)  # The source removes its copy, if it may.
    survivor.stop(signal.SIGTERM)
    for node in lost_members:
        node.erase_disk()
    for node in (*lost_members, survivor):
        node.start()
    arguments = ["revive-set", 2, "--accept-data-loss"]
    require_within(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 60, "the revival")
    require(cluster.wait_until_healthy() and cluster.wait_for_balance(60), "the growth did not finish")
    counts = count_read_results(cluster, paths, 200_000)
    if counts != {"intact": len(paths)}:
        return f"the files from before the move are {counts}"
    if cluster.run_admin("fsck", is_quiet=True).returncode != 0:
        return "fsck reports faults"


run_test(check_promise)
