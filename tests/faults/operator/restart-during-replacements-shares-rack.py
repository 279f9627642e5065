"""Two members are replaced, each by a spare in its own rack. One of them is down while the other's copy ends, and then
returns. The set must survive the loss of any one rack.

With --control, that member keeps running.
"""
# Properties: seconds=25
from harness import (IS_CONTROL, Cluster, block_connections, publish_files, require, require_within, run_test,
                     wait_until)


def check_promise():
    cluster = Cluster("10s")
    cluster.start_store()
    for rack in ("rack1", "rack2", "rack3"):
        cluster.start_servers(1, failure_domain=rack)
    cluster.run_checked("create-volume")
    for rack in ("rack1", "rack2"):
        cluster.start_servers(1, failure_domain=rack)
    cluster.run_checked("add-servers")
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    publish_files(cluster.connect_client(), ["/file"])

    # The lost Raft packets stand for copies that take some time.
    servers = cluster.list_nodes("server")
    block_connections([(node, cluster[name]) for node in servers for name in ("s4", "s5")])
    for name in ("s2", "s1"):
        cluster.run_checked("remove-server", name)
    if not IS_CONTROL:
        cluster.stop_nodes("s2")
        require_within(lambda: "s2" in cluster.run_admin("status").stdout.partition("Down:")[2], 30, "the loss of s2")
    block_connections([(node, cluster["s5"]) for node in servers])
    wait_until(lambda: cluster.get_set(1)["shares_failure_domain"] or "erasing" in cluster["s1"].read_log(), 60)
    if not IS_CONTROL:
        cluster["s2"].start()
    cluster.stop_nodes("s1", "s4")
    result = cluster.connect_client().publish_file("/new")
    return result != 0 and f"without rack1, shoal_publish gives {result}"


run_test(check_promise)
