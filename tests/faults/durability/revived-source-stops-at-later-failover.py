"""Set 1 is revived during a slow move to set 2, and serves again. Later set 2 is down, and set 1 changes its leader.
Set 1 still owns every slot. With --control, set 1 is never revived.
With --reinstalled, the servers of set 2 return with empty disks, and the operator drains that set.
"""
# Properties: seconds=55 variant=reinstalled
import signal
import sys

from harness import IS_CONTROL, Cluster, count_read_results, publish_files, require, require_within, run_test


def check_promise():
    cluster = Cluster()
    cluster.store_settings["replacement_delay"] = "10s"
    cluster.create_volume(3)
    client = cluster.connect_client()
    paths = [f"/d{index}/file" for index in range(100)]
    require(all(client.mkdir(path[:-5], 0o755) == 0 for path in paths), "mkdir failed")
    publish_files(client, paths, 400_000)
    cluster.run_checked("rebalance", "limit", "64KiB")
    destination_names = cluster.start_servers(3)
    cluster.run_checked("add-servers")

    cluster.wait_for_move_start()
    if not IS_CONTROL:
        lost_members = [cluster[name] for name in cluster.list_members()[1:]]
        for node in lost_members:
            node.erase_disk()
        for node in lost_members:
            node.start()
        arguments = ["revive-set", 1, "--accept-data-loss"]
        require_within(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 60, "the revival")
    require_within(lambda: cluster.get_set(1)["health"] == "healthy", 60, "the health of set 1")
    require_within(lambda: cluster.get_status()["health"] != "recovering", 60, "the end of the recovery")
    require(count_read_results(cluster, paths, 400_000) == {"intact": len(paths)}, "set 1 does not serve")

    cluster.stop_nodes(*destination_names)
    require(count_read_results(cluster, paths, 400_000) == {"intact": len(paths)}, "the files need set 2")
    leader = cluster[cluster.get_leader(1)]
    leader.stop(signal.SIGTERM)
    leader.start()
    if "--reinstalled" in sys.argv:
        for name in destination_names:
            cluster[name].erase_disk()
            cluster[name].start()
        cluster.run_checked("drain-set", 2)
        cluster.wait_for_balance(35)
    counts = count_read_results(cluster, paths, 400_000)
    cluster.run_admin("status")
    if counts != {"intact": len(paths)}:
        return f"set 1 is {cluster.get_set(1)['health']} and owns every slot, but its files are {counts}"


run_test(check_promise)
