"""The servers are upgraded during a move. Its copy has no checksum, so the move must be cancelled and repeated.

With --control, the tested build starts the move, which must then continue. The fixture is the output of a build of
commit 69df01d7.
"""
# Properties: seconds=10
from harness import (
    IS_CONTROL,
    Cluster,
    count_read_results,
    publish_files,
    require_within,
    run_test,
    wait_until,
)
from harness.fixtures import start_from_fixture

PATHS = [f"/file{index}" for index in range(40)]
FILE_SIZE = 1024


def create_paused_move(cluster):
    cluster.create_volume(6)
    client = cluster.connect_client()
    publish_files(client, PATHS, FILE_SIZE)
    client.disconnect()
    cluster.run_checked("rebalance", "limit", "4KiB")
    cluster.run_checked("drain-set", 1)
    require_within(lambda: cluster.get_set(2)["stored_bytes"] > 0, 60, "the destination has a part of the copy")
    cluster.run_checked("rebalance", "pause")


def check_move():
    cluster = Cluster()
    start_from_fixture(cluster, "paused-move", create_paused_move)

    def has_cancelled_move():
        return any("cannot be verified" in warning for warning in cluster.get_status()["warnings"])

    is_cancelled = wait_until(has_cancelled_move, 20)
    if is_cancelled == IS_CONTROL:
        return f"after the restart, the move has {is_cancelled=}"
    cluster.run_checked("rebalance", "limit", 0)
    cluster.run_checked("rebalance", "resume")
    if not cluster.wait_for_balance(60):
        return "the drain has not finished after 60 s"
    counts = count_read_results(cluster, PATHS, FILE_SIZE)
    return counts != {"intact": len(PATHS)} and f"after the drain, the files are {counts}"


run_test(check_move)
