"""The link between a spare and the store's leader is down, so its heartbeats are relayed. `safe-to-stop` reserves it,
and `replace-server` must not make it a member. With --control, the link works.
With --one-way, only the leader's connections to the spare fail, so nothing is relayed.
"""
# Properties: seconds=20 variant=one-way
import re
import sys
import time

from harness import IS_CONTROL, Cluster, block_connections, require, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(4, 1)
    members = cluster.list_members()
    spare = next(node for node in cluster.list_nodes("server") if node.name not in members)
    leader_address = re.search(r"leader (\S+)", cluster.run_checked("status").stdout)[1]
    store_leader = next(node for node in cluster.list_store_members() if node.address == leader_address)
    time.sleep(3)  # The spare learns the members of the store from a heartbeat.
    if not IS_CONTROL:
        block_connections([(store_leader, spare)] + ([] if "--one-way" in sys.argv else [(spare, store_leader)]))
    time.sleep(14)
    require(cluster.run_admin("safe-to-stop", spare.name).returncode == 0, "the stop was refused")
    cluster.run_admin("replace-server", members[-1])
    if spare.name in cluster.get_set(1)["servers"]:
        return f"the reserved spare {spare.name} was made a member of set 1"


run_test(check_promise)
