"""A job fills the destination of a running move. Adding empty servers must still rebalance the volume."""
# Properties: seconds=80 variant=growth
import errno
import os
import sys
import time

from harness import IS_CONTROL, MIB, LocalCluster, log, run_test

USES_GROWTH = "--growth" in sys.argv


def check_promise():
    cluster = LocalCluster(3 if USES_GROWTH else 6, memory="32MiB", capacity="96MiB", widening_threshold=16)
    client = cluster.connect_client()
    content = os.urandom(256 * 1024)
    for index in range(320 if USES_GROWTH else 240):
        assert client.publish_file(f"/old{index}", content) == 0
    time.sleep(2)
    # The rate limit stands in for the hours that a move of a real set takes.
    cluster.run_checked("rebalance", "limit", "1MiB")
    if USES_GROWTH:
        cluster.add_servers(3)
        assert not IS_CONTROL or cluster.wait_for_balance(90)
        # A nearly full set gives its share in several moves. The job starts after the first.
        while cluster.get_sets()[2]["slot_count"] == 0 and not cluster.wait_for_balance(1):
            pass
    elif not IS_CONTROL:
        cluster.run_checked("drain-set", 2)
    time.sleep(2)
    log("before the job:", cluster.describe_sets())
    for index in range(4000):
        if (result := client.publish_file(f"/new{index}", content)) != 0:
            break
    assert result == -errno.ENOSPC, result
    log("the job got ENOSPC:", cluster.describe_sets())

    cluster.run_checked("rebalance", "limit", 0)
    if not USES_GROWTH:
        cluster.run_checked("drain-set", 2, "--cancel")
    cluster.add_servers(6)
    log("cancelled any drain, removed the limit and added two empty sets")
    is_balanced = cluster.wait_for_balance(60)
    time.sleep(10 if is_balanced else 0)
    log(f"balanced={is_balanced}:", cluster.describe_sets())
    status = cluster.get_status()
    log(f"health={status['health']} warnings={status['warnings']} available={status['available_bytes'] // MIB} MiB")
    results = [client.publish_file(f"/large{index}", os.urandom(8 * MIB)) for index in range(3)]
    log("results of writing three files of 8 MiB:", results)
    if not is_balanced:
        return f"the rebalance does not finish although two sets are empty; writes return {results}"


run_test(check_promise)
