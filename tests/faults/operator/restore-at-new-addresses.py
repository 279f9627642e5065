"""The whole cluster is stopped and gets new addresses. A configuration server cannot change its address, so the store
is restored.

With --control, the configuration servers keep their addresses and data, and only the storage servers move.
"""
import signal

# Properties: seconds=100
from harness import IS_CONTROL, Cluster, log, make_content, require, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    client = cluster.connect_client()
    paths = [f"/d{index}/file" for index in range(20)]
    for path in paths:
        require(
            client.mkdir(path[:-5], 0o755) == 0 and client.publish_file(path, make_content(path, 4096)) == 0,
            "publish failed",
        )
    cluster.run_checked("backup", "configuration.backup")
    for node in cluster.nodes.values():
        require(node.stop(signal.SIGTERM) == 0, "a node did not exit with 0")
    for node in cluster.list_nodes("server") if IS_CONTROL else cluster.nodes.values():
        node.port = cluster.allocate_port()
    cluster.config_addresses = [node.address for node in cluster.list_nodes("config-server")]
    cluster.write_client_settings()
    if IS_CONTROL:
        for node in cluster.list_store_members():
            node.start()
    else:
        cluster.restart_store_empty()
        cluster.run_checked("restore", "configuration.backup")
    for node in cluster.list_nodes("server"):
        node.start()
    if not cluster.wait_until_healthy(90):
        cluster.run_admin("status")
        cluster.run_admin("status", "--servers")
        cluster.run_admin("confirm-disks", "--accept-data-loss")
        return "every server runs with its disk, but no set has a leader and the restore does not finish within 90 s"
    log("healthy")
    client = cluster.connect_client()
    if any(client.read_file(path) != make_content(path, 4096) for path in paths):
        return "a file is unreadable"


run_test(check_promise)
