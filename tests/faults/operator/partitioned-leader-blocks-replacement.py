"""The storage servers cannot connect to the configuration leader, but reach the two other members of the store.
A set's member then fails. With --set-leader, only the set's leader is blocked, from the whole store.

With --control, no link is blocked.
"""
import sys
import time

# Properties: seconds=80 variant=set-leader
from harness import IS_CONTROL, Cluster, block_connections, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.store_settings["replacement_delay"] = "6s"
    cluster.create_volume(4, 1)
    leader = next(
        node for node in cluster.list_store_members() if node.address == cluster.get_status()["config_store"]["leader"]
    )
    time.sleep(3)
    replica_set = cluster.get_set(1)
    failed_name = next(name for name in replica_set["servers"] if name != replica_set["leader"])
    if not IS_CONTROL and "--set-leader" in sys.argv:
        block_connections([(cluster[replica_set["leader"]], node) for node in cluster.list_store_members()])
    elif not IS_CONTROL:
        block_connections([(node, leader) for node in cluster.list_nodes("server")])
    time.sleep(6)
    cluster[failed_name].stop()
    is_replaced = wait_until(
        lambda: (item := cluster.get_set(1)) and failed_name not in item["servers"] and item["health"] == "healthy",
        60,
        1,
    )
    cluster.run_admin("status")
    if not is_replaced:
        cluster.run_admin("replace-server", failed_name)
        return f"the spare has not replaced {failed_name} after 60 s, with replacement_delay=6s"


run_test(check_promise)
