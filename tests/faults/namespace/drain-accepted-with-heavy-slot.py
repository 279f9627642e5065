"""A set's data is in one directory that fits no other set. Its drain must be refused, or finish.

With --control, the same bytes are in 32 directories.
"""
# Properties: seconds=70
import os
import time

from harness import IS_CONTROL, MIB, LocalCluster, log, make_directory_on_set, run_test


def check_promise():
    cluster = LocalCluster(9, memory="32MiB", capacity="64MiB")
    client, content = cluster.connect_client(), os.urandom(MIB)
    cluster.run_checked("rebalance", "pause")
    for set_id in 1, 2, 3:
        for index in range(32):
            if index == 0 or set_id != 3 or IS_CONTROL:
                directory = make_directory_on_set(cluster, client, f"set{set_id}-{index}-", set_id)
            assert client.publish_file(f"{directory}/{index}") == 0
            assert client.write_file(f"{directory}/{index}", content) == 0
    time.sleep(2)
    log("before the drain:", cluster.describe_sets())
    if cluster.run_admin("drain-set", 3).returncode != 0:
        return None
    cluster.run_checked("rebalance", "resume")
    if not cluster.wait_for_balance(45):
        cluster.run_admin("status")
        return "the drain was accepted and does not finish on an idle volume"


run_test(check_promise)
