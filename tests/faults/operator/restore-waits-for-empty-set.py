"""The three servers of a new set without slots are lost, and the store is restored.
With --empty-servers, servers with their names then start on empty data directories, at new addresses.

With --control, the store is not restored.
"""
import sys

# Properties: seconds=50 variant=empty-servers
from harness import IS_CONTROL, Cluster, require, run_test, wait_until


def try_remove_set(cluster):
    if IS_CONTROL or "--empty-servers" not in sys.argv:
        cluster.run_admin("drain-set", 2, is_quiet=True)
    return list(cluster.get_sets()) == [1]


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    cluster.run_checked("rebalance", "pause")
    names = cluster.start_servers(3)
    cluster.run_checked("add-servers")
    require(cluster.wait_until_healthy(), "set 2 is not healthy")
    cluster.run_checked("backup", "configuration.backup")
    cluster.stop_nodes(*names)
    if not IS_CONTROL:
        cluster.restart_store_empty()
        cluster.run_checked("restore", "configuration.backup")
    if "--empty-servers" in sys.argv:
        for name in names:
            cluster[name].erase_disk()
            cluster[name].port = cluster.allocate_port()
            cluster[name].start()
    if not wait_until(lambda: try_remove_set(cluster), 40):
        return "set 2 is not removed: " + cluster.run_admin("drain-set", 2).stderr
    if not cluster.wait_until_healthy():
        return "the cluster is not healthy after the removal of set 2"
    cluster.run_checked("fsck")


run_test(check_promise)
