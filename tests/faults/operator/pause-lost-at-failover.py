"""A move is paused. The source's leader restarts while the configuration store is down.

With --control, the leader does not restart.
"""
import signal
import time

# Properties: seconds=30
from harness import IS_CONTROL, Cluster, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client()
    for index in range(100):
        require(
            client.mkdir(f"/d{index}", 0o755) == 0 and client.publish_file(f"/d{index}/file", bytes(200_000)) == 0,
            "publish failed",
        )
    cluster.run_checked("rebalance", "limit", "100KiB")
    cluster.start_servers(3)
    cluster.run_checked("add-servers")
    require(wait_until(lambda: cluster.get_set(2)["stored_bytes"], 30), "the move did not start")
    cluster.run_checked("rebalance", "pause")
    time.sleep(5)
    initial_bytes, leader = cluster.get_set(2)["stored_bytes"], cluster[cluster.get_set(1)["leader"]]
    for node in cluster.list_store_members():
        node.stop()
    if not IS_CONTROL:
        leader.stop(signal.SIGTERM)
        leader.start()
    time.sleep(4)
    for node in cluster.list_store_members():
        node.start()
    require(cluster.wait_until_healthy(), "the store did not return")
    time.sleep(2)
    cluster.run_admin("status")
    if (copied_bytes := cluster.get_set(2)["stored_bytes"] - initial_bytes) > 2_000_000:
        return f"{copied_bytes} bytes were copied while the rebalance was paused and limited to 100 KiB/s"


run_test(check_promise)
