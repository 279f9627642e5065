"""A move ends while the store and one member of its source are down. The source then loses its other two disks, and
is revived before the destination's servers have restarted. With --control, the destination keeps running.
"""
# Properties: seconds=30
import signal
import time

from harness import IS_CONTROL, Cluster, log, publish_files, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    client = cluster.connect_client()
    publish_files(client, [f"/data-{index}" for index in range(30)], 200_000)
    require(client.publish_file("/file", b"version 1") == 0, "publish failed")
    require(cluster.locate_path("/file")["inode"]["set_id"] == 1, "the file is not on set 1")
    *lost_members, survivor = [cluster[name] for name in cluster.list_members(1)]
    destination_names = [] if IS_CONTROL else cluster.list_members(2)
    cluster.run_checked("rebalance", "limit", "1MiB")
    cluster.run_checked("drain-set", 1)
    time.sleep(1)
    survivor.stop(signal.SIGTERM)
    cluster.stop_nodes("c1", "c2", "c3")
    time.sleep(12)  # The move ends.
    require(client.write_file("/file", b"version 2") == 0, "the overwrite failed")

    cluster.stop_nodes(*destination_names)
    for node in lost_members:
        node.erase_disk()
    for node in (*cluster.list_store_members(), *lost_members, survivor):
        node.start()
    arguments = ["revive-set", 1, "--accept-data-loss"]
    require(wait_until(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 40, 1), "no revival")
    require(cluster.get_leader(1), "the revived set has no leader")
    time.sleep(5)
    client = cluster.connect_client("5s")
    read_result = client.read_file("/file")
    write_result = client.write_file("/file", b"version 3")

    for name in destination_names:
        cluster[name].start()
    require(cluster.wait_until_healthy() and cluster.wait_for_balance(30), "the drain did not finish")
    final_content = cluster.connect_client().read_file("/file")
    log(f"{read_result=} {write_result=} {final_content=}")
    if read_result == b"version 1" or (write_result == 0 and final_content != b"version 3"):
        return f"the revived set 1 served a file of set 2: {read_result=} {write_result=} {final_content=}"


run_test(check_promise)
