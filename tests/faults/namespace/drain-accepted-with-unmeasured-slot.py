"""A set's data is in one directory that fits no other set, and its measurement times out. The drain must be refused.

A packet filter delays the measurement, as a large file count does. With --control nothing delays it.
"""
# Properties: seconds=20 timeout=400
import itertools

from heavy_slot import FILE_COUNT, fill_sets

from harness import IS_CONTROL, MIB, Cluster, block_connections, require_timing, require_within, run_test, wait_until


def check_drain():
    cluster = Cluster("60s", capacity="64MiB")
    cluster.create_volume(9)
    fill_sets(cluster, (1, 2, 3), 3)

    def has_reported_all_bytes():
        return all(item["stored_bytes"] >= FILE_COUNT * MIB for item in cluster.get_sets().values())

    require_within(has_reported_all_bytes, 60, "the store has every set's size")
    if not IS_CONTROL:
        members = [cluster[name] for name in cluster.list_members(3)]
        block_connections(itertools.product(cluster.list_store_members(), members))
    if (result := cluster.run_admin("drain-set", 3)).returncode != 0:
        require_timing("slot" in result.stderr, "drain-set failed for another reason")
        return None
    block_connections([])
    cluster.run_checked("rebalance", "resume")
    has_warning = wait_until(lambda: "was cancelled" in cluster.run_admin("status", is_quiet=True).stdout, 120, 0.5)
    return f"the drain was accepted, although one slot fits no other set: {has_warning=}"


run_test(check_drain)
