"""A new storage server starts at the address of a failed configuration server. With --control, it has another address.
"""
# Properties: seconds=10
import time

from harness import IS_CONTROL, Cluster, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    leader_address = cluster.get_status()["config_store"]["leader"]
    failed, _ = [node for node in cluster.list_store_members() if node.address != leader_address]
    failed.stop()
    server = cluster.create_node("server")
    if not IS_CONTROL:
        server.port = failed.port
    server.start()
    time.sleep(8)
    cluster.run_admin("status")
    state = next((item["state"] for item in cluster.get_status()["servers"] if item["name"] == server.name), None)
    if "raft: rejoined" in server.read_log() or state == "departing":
        return f"the configuration store has added storage server {server.name} to its own Raft group: state={state}"


run_test(check_promise)
