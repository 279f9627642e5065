"""`shoal cp --at` restores no outdated state for a time of a downtime in which fast clocks were corrected.

Promise: `--at` reads the last 10 s boundary at or before its time, or refuses that time as ambiguous (U3).

Trigger: the clocks are 25 s ahead, and are corrected while all servers are down. They have shown the selected time
before that downtime too. With --control, the clocks are always right.
"""
# Properties: seconds=75
import time

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, read_file, require, run_shoal, run_test, write_file
from harness.clocks import make_clock_prefix, set_clock_offset


def check_promise():
    set_clock_offset(0 if IS_CONTROL else 25)
    prefix = make_clock_prefix()
    cluster = Cluster("60s")
    cluster.create_volume(3, get_prefix=lambda node: prefix)
    cluster.run_checked("project", "create", "/genomes", "--undo-window", "6h")
    path = cluster.mount_volume() + "/genomes/samples"
    write_file(path, b"old")
    time.sleep(25)
    write_file(path, b"new")
    selected_time = int(time.time()) + 12

    cluster.stop_nodes(*cluster.server_names)
    set_clock_offset(0)
    time.sleep(25)
    for name in cluster.server_names:
        cluster[name].start()
    require(cluster.get_leader(), "the set has no leader after its restart")

    result = run_shoal("cp", "--at", f"@{selected_time}", path, copy_path := TEST_DIRECTORY + "/copy", check=False)
    if result.returncode != 0:
        return (IS_CONTROL or "is ambiguous" not in result.stderr) and f"--at failed: {result.stderr}"
    return (restored := read_file(copy_path)) != b"new" and f"--at after the write of b'new' restored {restored}"


run_test(check_promise)
