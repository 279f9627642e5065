"""`shoal find --not-accessed-for 30d --delete` removes no file while an access time of that period may be missing, and
works again after that period.

Trigger: release 0.4.0, which dropped updates of access times, has written the volume. Its sets are then drained to a
new one. With --revival, a set is instead revived from a member that missed a read. --control has neither.
"""
# Properties: seconds=25 variant=revival variant_seconds=50
import os
import signal
import sys
import time

from harness import (IS_CONTROL, Cluster, make_directory_on_set, read_file, require, require_within, run_shoal,
                     run_test, write_file)
from harness.fixtures import start_from_fixture
from harness.processes import make_faketime_prefix

DAY = 86400


def run_purge(cluster, path):
    arguments = "shoal:" + path, "--not-accessed-for", "30d", "--delete"
    return run_shoal("find", "--config", cluster.client_config, *arguments, check=False)


def check_refusal(cluster, path):
    result = run_purge(cluster, path)
    if IS_CONTROL:
        return result.returncode != 0 and f"the purge has failed: {result.stderr}"
    if result.returncode != 1 or "may lack the access times" not in result.stderr or result.stdout:
        return f"the purge exited with {result.returncode}, and removed {result.stdout.split()}: {result.stderr}"


def create_old_file(path):
    write_file(path, b"input")
    os.utime(path, (time.time() - 60 * DAY,) * 2)


def check_revival(cluster):
    cluster.create_volume(6)
    path = make_directory_on_set(cluster, cluster.connect_client(), "scratch", 2) + "/input"
    create_old_file(cluster.mount_volume() + path)
    require(cluster.locate_path(path)["inode"]["set_id"] == 2, f"{path} is not on set 2")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    read_file((mount_point := cluster.mount_volume()) + path)
    require_within(lambda: os.stat(mount_point + path).st_atime > time.time() - DAY, 30, "the new access time")
    if not IS_CONTROL:
        cluster.revive_set(2, survivor, lost_members)
        require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    return path, check_refusal(cluster, path)


def check_upgrade(cluster):
    start_from_fixture(cluster, "marked-files", lambda cluster: cluster.create_volume(6))
    if violation := check_refusal(cluster, "/"):
        return None, violation
    create_old_file(cluster.mount_volume() + "/input")
    cluster.start_servers(3)
    cluster.run_checked("add-servers", "--spares", 0)
    cluster.run_checked("rebalance", "resume")
    for set_id in (1, 2):
        cluster.run_checked("drain-set", set_id)
    require(cluster.wait_for_balance(120), "the drains have not ended")
    cluster.write_client_settings()
    return "/input", check_refusal(cluster, "/input")


def check_purge():
    cluster = Cluster("60s")
    path, violation = (check_revival if "--revival" in sys.argv else check_upgrade)(cluster)
    if violation or IS_CONTROL:
        return violation
    cluster.stop_nodes(*cluster.nodes)
    for node in cluster.nodes.values():
        node.prefix = make_faketime_prefix(f"FAKETIME={31 * DAY:+d}")
        node.start()
    require(cluster.wait_until_healthy(), "the restarted volume is not healthy")
    result = run_purge(cluster, path)
    if result.returncode != 0 or result.stdout.split() != ["shoal:" + path]:
        return f"31 days later, the purge exited with {result.returncode}: {result.stdout} {result.stderr}"


run_test(check_purge)
