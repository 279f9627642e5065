"""A draining set must serve while two of its three servers run with their disks.

A member of set 2 is down for longer than replacement_delay while a move to that set waits for it. A second member
then fails, and the first one restarts. With --control, set 2 is not drained.
"""
# Properties: seconds=50
import time

from harness import IS_CONTROL, Cluster, count_read_results, publish_files, require, require_within, run_test


def check_promise():
    cluster = Cluster("20s")
    cluster.store_settings["replacement_delay"] = "10s"
    cluster.create_volume(3)
    client = cluster.connect_client()
    paths = [f"/d{index}/file" for index in range(60)]
    require(all(client.mkdir(path[:-5], 0o755) == 0 for path in paths), "mkdir failed")
    publish_files(client, paths, 200_000)
    cluster.run_checked("rebalance", "limit", "64KiB")
    restarted_member, lost_member, _ = (cluster[name] for name in cluster.start_servers(3))
    cluster.run_checked("add-servers")

    def is_move_waiting():
        return any("lacks committed changes" in text for text in cluster.get_status().get("warnings", []))

    cluster.wait_for_move_start()
    if not IS_CONTROL:
        cluster.run_checked("drain-set", 2)
    restarted_member.stop()
    cluster.run_checked("rebalance", "limit", 0)
    require_within(is_move_waiting, 60, "the handoff")
    cluster.run_checked("rebalance", "limit", "16KiB")
    time.sleep(15)
    lost_member.stop()
    time.sleep(3)
    restarted_member.start()
    counts = count_read_results(cluster, paths, 200_000)
    if counts != {"intact": len(paths)}:
        cluster.run_admin("status", "--servers")
        return f"set 2 is unavailable although two of its three servers run with intact disks: {counts}"


run_test(check_promise)
