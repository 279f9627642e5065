"""A member of set 2 stops during a move to that set, which then serves the slots while the move waits. A directory of
set 1 widens, and set 2 is revived from that member. Checks only files that are older than the move.
With --control, the directory stays narrow.
"""
# Properties: seconds=35
import signal
import time

from harness import (
    IS_CONTROL,
    Cluster,
    count_read_results,
    log,
    publish_files,
    require,
    require_within,
    run_test,
)


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client()
    directories = [f"/d{index}" for index in range(12)]
    for directory in directories:
        require(client.mkdir(directory, 0o755) == 0, "mkdir failed")
        publish_files(client, [f"{directory}/old-{index}" for index in range(60)], 20_000)
    cluster.run_checked("rebalance", "limit", "256KiB")
    survivor, *lost_members = [cluster[name] for name in cluster.start_servers(3)]
    cluster.run_checked("add-servers")

    def has_handed_off():
        is_waiting = any("lacks committed changes" in text for text in cluster.get_status().get("warnings", []))
        return is_waiting or cluster.get_set(2)["slot_count"] > 0

    cluster.wait_for_move_start()
    survivor.stop(signal.SIGTERM)
    cluster.run_checked("rebalance", "limit", 0)
    require_within(has_handed_off, 60, "the handoff")
    directory = next(path for path in directories if cluster.locate_path(path)["inode"]["set_id"] == 1)
    paths = [f"{directory}/old-{index}" for index in range(60)]
    publish_files(client, [f"{directory}/new-{index}" for index in range(100 if IS_CONTROL else 2200)], 10)
    time.sleep(3)
    require(count_read_results(cluster, paths, 20_000) == {"intact": 60}, "files are missing before the revival")
    log("the old inodes are on sets", {cluster.locate_path(path)["inode"]["set_id"] for path in paths})

    for node in lost_members:
        node.erase_disk()
    for node in (*lost_members, survivor):
        node.start()
    arguments = ["revive-set", 2, "--accept-data-loss"]
    require_within(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 60, "the revival")
    require(cluster.wait_until_healthy() and cluster.wait_for_balance(60), "the growth did not finish")
    time.sleep(5)
    log("fsck:", *cluster.run_admin("fsck", is_quiet=True, timeout=40).stdout.splitlines()[-3:])
    counts = count_read_results(cluster, paths, 20_000)
    if counts != {"intact": len(paths)}:
        return f"the files from before the move, in a directory that has not moved, are {counts}"


run_test(check_promise)
