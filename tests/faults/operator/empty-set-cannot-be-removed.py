"""A set is added while the rebalance is paused, so it owns no slot. Its three servers are then reinstalled.

With --control, they are not.
"""
import time

# Properties: seconds=60
from harness import IS_CONTROL, Cluster, require, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    cluster.run_checked("rebalance", "pause")
    names = cluster.start_servers(3)
    cluster.run_checked("add-servers")
    require(cluster.wait_until_healthy(), "the new set is not healthy")
    if not IS_CONTROL:
        for name in names:
            cluster[name].erase_disk()
        for name in names:
            cluster[name].start()
    time.sleep(7)
    cluster.run_admin("drain-set", 2)
    cluster.run_checked("rebalance", "resume")
    if cluster.run_admin("rebalance", "wait", "--timeout", "45s", is_quiet=True).returncode != 0:
        cluster.run_admin("remove-server", names[0])
        cluster.run_admin("revive-set", 2, "--accept-data-loss")
        cluster.run_admin("fsck", "--request-timeout", "5s")
        if cluster.run_admin("status", "--check").returncode != 0:
            return (
                "no command removes a set that never owned a slot; fsck, rebalance wait and status --check keep failing"
            )


run_test(check_promise)
