"""Revives a draining set from a member that missed appends. fsck must report their files after the drain has ended.

With --control, there is no drain.
"""
# Properties: seconds=5
from harness import IS_CONTROL, Cluster, require, run_test
from harness.lost_appends import append_without_member, check_damage_report


def check_fsck():
    cluster = Cluster(request_timeout="60s")
    cluster.create_volume(6)
    if not IS_CONTROL:
        cluster.run_checked("rebalance", "pause")
        cluster.run_checked("drain-set", 2)
    cluster.revive_set(2, *append_without_member(cluster))
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    cluster.run_checked("rebalance", "resume")
    require(cluster.wait_for_balance(120), "the volume is not balanced")
    if violation := check_damage_report(cluster):
        return violation
    return cluster.run_admin("fsck").returncode != 0 and "fsck is not clean after the files have been accepted"


run_test(check_fsck)
