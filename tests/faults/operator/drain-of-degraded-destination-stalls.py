"""A member of set 2 fails during a move to that set, there is no spare, and the operator drains set 2.
With --control, the member fails after the move.
"""
# Properties: seconds=55
from harness import IS_CONTROL, Cluster, publish_files, require, require_within, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.store_settings["replacement_delay"] = "10s"
    cluster.create_volume(3)
    client = cluster.connect_client()
    paths = [f"/d{index}/file" for index in range(60)]
    require(all(client.mkdir(path[:-5], 0o755) == 0 for path in paths), "mkdir failed")
    publish_files(client, paths, 200_000)
    cluster.run_checked("rebalance", "limit", "256KiB")
    failed_member = cluster[cluster.start_servers(3)[0]]
    cluster.run_checked("add-servers")

    def has_handed_off():
        is_waiting = any("lacks committed changes" in text for text in cluster.get_status().get("warnings", []))
        return is_waiting or cluster.get_set(2)["slot_count"] > 0

    cluster.wait_for_move_start()
    if not IS_CONTROL:
        failed_member.stop()
    cluster.run_checked("rebalance", "limit", 0)
    require_within(has_handed_off, 60, "the handoff")
    require(not IS_CONTROL or cluster.wait_for_balance(30), "the growth did not finish")
    failed_member.stop()
    if cluster.run_admin("drain-set", 2).returncode != 0:
        require(not IS_CONTROL, "the drain was refused")
        return None
    if not wait_until(lambda: cluster.get_set(2) is None, 40, 1):
        cluster.run_admin("status")
        return "drain-set was accepted, but set 2 still serves its slots with two members after 40 s"


run_test(check_promise)
