"""The source of a move is revived while the destination is down. The root directory's slot is not part of the move.
With --control, the destination keeps running.
"""
# Properties: seconds=25
from harness import IS_CONTROL, Cluster, publish_files, require, require_within, run_test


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
    result = client.publish_file("/file")

    for name in stopped_names:
        cluster[name].start()
    cluster.run_checked("rebalance", "limit", 0)
    require(cluster.wait_until_healthy() and cluster.wait_for_balance(120), "the move did not finish")
    require(cluster.locate_path("/")["inode"]["set_id"] == 1, "the root directory has moved")
    if result != 0:
        return f"the revived source did not serve a slot outside its move: {result=}"


run_test(check_promise)
