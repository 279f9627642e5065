"""All hosts reboot, and two of four configuration servers return. With --control, three return."""
# Properties: seconds=50
import time

from harness import IS_CONTROL, Cluster, remove_host_marks, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    node = cluster.create_node("config-server")
    cluster.config_addresses.append(node.address)
    node.start()
    cluster.write_client_settings()
    require(
        wait_until(lambda: cluster.run_admin("add-config-server", node.address, is_quiet=True).returncode == 0, 60),
        "no fourth member",
    )
    for node in cluster.nodes.values():
        node.stop()
    remove_host_marks()
    for node in cluster.list_nodes("server") + cluster.list_store_members()[: 3 if IS_CONTROL else 2]:
        node.start()
    time.sleep(6)
    if cluster.run_admin("confirm-disks", "--accept-data-loss").returncode != 0:
        return None
    if not wait_until(lambda: cluster.get_status()["config_store"]["available"], 20):
        cluster.run_admin("status")
        return "confirm-disks exits with 0, but the store has 2 of 4 voters and stays down"


run_test(check_promise)
