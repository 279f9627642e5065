"""A set's data is in one directory that fits no other set. Its drain must be refused, or finish.

With --second, it fits an empty set, which is drained next. With --control, the same bytes are in 32 directories.
"""
# Properties: seconds=15 variant=second
import os
import sys
import time

from harness import IS_CONTROL, MIB, LocalCluster, log, make_directory_on_set, run_test


def check_promise():
    filled_ids, drained_ids = ((1, 2, 3, 5), (3, 4)) if "--second" in sys.argv else ((1, 2, 3), (3,))
    cluster = LocalCluster(3 * max(filled_ids), memory="32MiB", capacity="64MiB")
    client, content = cluster.connect_client(), os.urandom(MIB)
    cluster.run_checked("rebalance", "pause")
    for set_id in filled_ids:
        for index in range(32):
            if index == 0 or set_id != 3 or IS_CONTROL:
                directory = make_directory_on_set(cluster, client, f"set{set_id}-{index}-", set_id)
            assert client.publish_file(f"{directory}/{index}") == 0
            assert client.write_file(f"{directory}/{index}", content) == 0
    time.sleep(2)
    log("before the drain:", cluster.describe_sets())
    if any(cluster.run_admin("drain-set", set_id).returncode != 0 for set_id in drained_ids):
        return None
    cluster.run_checked("rebalance", "resume")
    if not cluster.wait_for_balance(45):
        cluster.run_admin("status")
        return "the drain was accepted and does not finish on an idle volume"


run_test(check_promise)
