"""After a power loss, one member's disk is restored from a snapshot, one member lags, and the third is down.

The administrator confirms the disks, which must not lose an acknowledged file. With --control, no disk is restored.
"""
# Properties: seconds=15 timeout=400 needs=loop
from harness import Cluster, count_read_results, make_directory_on_set, publish_files, run_test
from harness.restored_disk import confirm_snapshot, take_snapshot


def check_files():
    cluster = Cluster("60s", capacity=None)
    cluster.create_disk("s1", 256)
    cluster.create_volume(3)
    restored, lagging, absent = cluster.list_nodes("server")
    # The second set is the witness that lets the first serve without the store and a member.
    cluster.run_checked("add-servers", *cluster.start_servers(3, capacity="256MiB"))
    cluster.run_checked("rebalance", "wait")
    client, disk = cluster.connect_client(), cluster.disks["s1"]
    directory = make_directory_on_set(cluster, client, "directory", 1)
    publish_files(client, [directory + "/before-snapshot"])
    # A running configuration store would record the member's progress, and so detect the rollback.
    cluster.stop_nodes(lagging.name, restored.name, *(node.name for node in cluster.list_store_members()))
    take_snapshot(disk)
    restored.start()
    publish_files(client, [directory + "/after-snapshot"])
    confirm_snapshot(cluster, 1, restored, lagging, absent)
    counts = count_read_results(cluster, [directory + "/before-snapshot", directory + "/after-snapshot"])
    return counts != {"intact": 2} and f"the acknowledged files are {counts}"


run_test(check_files)
