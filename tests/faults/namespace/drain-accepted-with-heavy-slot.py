"""A set's data is in one directory that fits no other set. Its drain must be refused, or finish.

With --second, it fits an empty set, which is drained next. With --control, the same bytes are in 32 directories.
"""
# Properties: seconds=15 variant=second
import sys
import time

from heavy_slot import fill_sets

from harness import IS_CONTROL, LocalCluster, log, run_test


def check_promise():
    filled_ids, drained_ids = ((1, 2, 3, 5), (3, 4)) if "--second" in sys.argv else ((1, 2, 3), (3,))
    cluster = LocalCluster(3 * max(filled_ids), memory="32MiB", capacity="64MiB")
    fill_sets(cluster, filled_ids, None if IS_CONTROL else 3)
    time.sleep(2)
    log("before the drain:", cluster.describe_sets())
    if any(cluster.run_admin("drain-set", set_id).returncode != 0 for set_id in drained_ids):
        return None
    cluster.run_checked("rebalance", "resume")
    if not cluster.wait_for_balance(45):
        cluster.run_admin("status")
        return "the drain was accepted and does not finish on an idle volume"


run_test(check_promise)
