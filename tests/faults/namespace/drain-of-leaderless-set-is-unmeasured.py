"""A set without a leader has one directory that fits no other set. Its drain must need --allow-unmeasured."""
# Properties: seconds=20
from heavy_slot import FILE_COUNT, fill_sets

from harness import MIB, Cluster, require_within, run_test


def check_drain():
    cluster = Cluster("60s", capacity="64MiB")
    cluster.create_volume(9)
    fill_sets(cluster, (1, 2, 3), 3)

    def has_reported_all_bytes():
        return all(item["stored_bytes"] >= FILE_COUNT * MIB for item in cluster.get_sets().values())

    require_within(has_reported_all_bytes, 60, "the store has every set's size")
    cluster.stop_nodes(*cluster.list_members(3)[:2])
    require_within(lambda: not cluster.get_set(3)["leader"], 60, "the store has detected the loss of the leader")
    result = cluster.run_admin("drain-set", 3)
    if result.returncode == 0 or "--allow-unmeasured" not in result.stderr:
        return f"the drain was not refused as unmeasured: exit_code={result.returncode}"
    result = cluster.run_admin("drain-set", 3, "--allow-unmeasured")
    if result.returncode != 0 or cluster.get_set(3)["target_slot_count"] != 0:
        return f"--allow-unmeasured did not start the drain: {result.stderr}"
    return None


run_test(check_drain)
