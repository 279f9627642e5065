"""A set's leader is being replaced by a spare that cannot reach one follower, and the other follower fails.
With --store, move-config-server moves the store's leader in the same situation.

With --control, the faults are the same, and the leader is not replaced.
"""
import signal
import sys
import time

# Properties: seconds=50 variant=store
from harness import IS_CONTROL, Cluster, block_connections, require, run_test


def block_link(first, second):
    block_connections([(first, second), (second, first)])


def run_store():
    cluster = Cluster()
    cluster.create_volume(3)
    nodes = {node.address: node for node in cluster.list_store_members()}
    leader = nodes.pop(cluster.get_status()["config_store"]["leader"])
    failed, follower = nodes.values()
    added = cluster.create_node("config-server")
    added.settings["config_servers"] = [*nodes, added.address]
    added.start()
    failed.stop()
    block_link(added, follower)
    time.sleep(3)
    if not IS_CONTROL:
        cluster.run_admin(
            "move-config-server", leader.address, added.address, "--timeout", "5s", "--request-timeout", "5s"
        )
    if cluster.run_admin("rebalance", "pause", "--request-timeout", "10s").returncode != 0:
        cluster.run_admin("move-config-server", added.address, leader.address, "--request-timeout", "10s")
        return (
            "the store serves nothing, although its leader reaches a majority:"
            f" handover_count={leader.read_log().count('handing over')}"
        )


def run_set():
    cluster = Cluster()
    cluster.create_volume(4, 1)
    client = cluster.connect_client()
    require(client.publish_file("/before", b"content") == 0, "publish failed")
    time.sleep(3)
    replica_set = cluster.get_set(1)
    leader = cluster[replica_set["leader"]]
    failed, follower = [cluster[name] for name in replica_set["servers"] if name != leader.name]
    spare = next(node for node in cluster.list_nodes("server") if node.name not in replica_set["servers"])
    block_link(spare, follower)
    spare.process.send_signal(signal.SIGSTOP)  # The pause stands for the duration of a rebuild.
    if not IS_CONTROL and cluster.run_admin("replace-server", leader.name).returncode != 0:
        return None
    failed.stop()
    spare.process.send_signal(signal.SIGCONT)
    time.sleep(8)
    results = [client.publish_file(f"/after{index}", b"content") for index in range(2)]
    cluster.run_admin("status")
    if any(results):
        return (
            f"the set serves nothing, although its leader reaches a majority: results={results} "
            f"handover_count={leader.read_log().count('handing over')}"
        )


run_test(run_store if "--store" in sys.argv else run_set)
