"""The source of a move is revived while the destination is down. The status must name that set, no client may be
served until it returns, calls must fail before their timeout, and the move must then finish.
With --control, the destination keeps running.
"""
# Properties: seconds=45
import errno
import time

from harness import (
    IS_CONTROL,
    Cluster,
    count_read_results,
    publish_files,
    require,
    require_within,
    run_test,
    wait_until,
)


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client()
    for index in range(24):
        require(client.mkdir(f"/{index}", 0o755) == 0, "mkdir failed")
        publish_files(client, [f"/{index}/file"], 500_000)
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(1))
    cluster.run_checked("rebalance", "limit", "64KiB")
    destination_names = cluster.start_servers(3)
    cluster.run_checked("add-servers")
    require_within(
        lambda: any(server.get("exported_bytes") for server in cluster.get_counters()["servers"]), 60, "the move"
    )
    stopped_names = [] if IS_CONTROL else destination_names
    cluster.stop_nodes(*stopped_names)
    cluster.revive_set(1, survivor, lost_members)
    require_within(lambda: cluster.get_set(1)["health"] == "healthy", 60, "the rebuild")
    if not IS_CONTROL:
        if not wait_until(lambda: "start or revive set 2" in " ".join(cluster.get_status()["warnings"]), 30):
            return "the status does not name the set for which the recovery waits"
        if (result := cluster.connect_client("3s").publish_file("/file")) != -errno.ETIMEDOUT:
            return f"the revived source served a client before the recovery: {result=}"
        client = cluster.connect_client("120s")
        for max_duration in (60, 10):  # The first call waits until the set counts as missing.
            start_time = time.monotonic()
            result, message = client.publish_file("/file"), client.library.get_last_error()
            duration = time.monotonic() - start_time
            if result != -errno.ETIMEDOUT or "waits for replica set 2" not in message or duration > max_duration:
                return f"a call gave {result=} {message=} after {duration:.1f} s"

    for name in stopped_names:
        cluster[name].start()
    cluster.run_checked("rebalance", "limit", 0)
    require(cluster.wait_until_healthy() and cluster.wait_for_balance(120), "the move did not finish")
    counts = count_read_results(cluster, [f"/{index}/file" for index in range(24)], 500_000)
    return counts != {"intact": 24} and f"the files are {counts}"


run_test(check_promise)
