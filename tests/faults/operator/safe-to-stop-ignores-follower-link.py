"""The two followers of a set cannot reach each other, and the operator asks to stop their leader.
With --store, the same for the configuration store. With --control, no link is blocked.
"""
import signal
import sys
import time

# Properties: seconds=30 variant=store
from harness import IS_CONTROL, Cluster, block_connections, require, run_test


def check_promise():
    cluster = Cluster()
    is_store = "--store" in sys.argv
    cluster.create_volume(3)
    client = cluster.connect_client()
    require(client.publish_file("/before", b"content") == 0, "publish failed")
    time.sleep(3)
    nodes = {
        node.address if is_store else node.name: node
        for node in cluster.list_nodes("config-server" if is_store else "server")
    }
    leader_name = (cluster.get_status()["config_store"] if is_store else cluster.get_set(1))["leader"]
    leader = nodes.pop(leader_name)
    first, second = nodes.values()
    if not IS_CONTROL:
        block_connections([(first, second), (second, first)])
    time.sleep(10)
    cluster.run_admin("status", "--check")
    if cluster.run_admin("safe-to-stop", leader_name).returncode != 0:
        require(not IS_CONTROL, "safe-to-stop refused a server of a healthy cluster")
        return None
    leader.stop(signal.SIGTERM)
    time.sleep(2)
    if is_store:
        result = cluster.run_admin("rebalance", "pause", "--request-timeout", "10s").returncode
    else:
        result = client.publish_file("/after", b"content")
    cluster.run_admin("status")
    if result != 0:
        return f"safe-to-stop approved {leader_name}, and its group is unavailable after the stop: result={result}"


run_test(check_promise)
