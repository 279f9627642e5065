"""A member of set 2 fails during a move to that set, which then serves the slots while the move waits. Files are
created and removed afterwards. With --control, the member fails after the move.
"""
# Properties: seconds=60
from harness import IS_CONTROL, MIB, Cluster, publish_files, require, require_within, run_test, wait_until


def check_promise():
    cluster = Cluster(capacity="128MiB")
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
    directory = next(path[:-5] for path in paths if cluster.locate_path(path)["inode"]["set_id"] == 2)
    new_paths = [f"{directory}/new-{index}" for index in range(140)]
    publish_files(client, new_paths, MIB // 2)
    require_within(lambda: cluster.get_set(2)["stored_bytes"] > 60 * MIB, 60, "the growth of set 2")
    require(all(client.unlink(path) == 0 for path in new_paths), "unlink failed")
    if not wait_until(lambda: cluster.get_set(2)["stored_bytes"] < 20 * MIB, 45, 1):
        return f"45 s after the removal of 70 MiB: {cluster.describe_sets()}"


run_test(check_promise)
