"""`shoal cp --at` restores no later state after the home has restarted with clocks that are behind.

Promise: `--at` reads the last 10 s boundary at or before its time, or refuses that time as ambiguous (U3).

Trigger: after a downtime, the servers start with clocks that are an hour behind, and the time service corrects them
under a running leader. No clock shows the selected time, and they were right when the undo window began. The time
may be refused as ambiguous, but not with --control, where the clocks are always right.
"""
# Properties: seconds=100
import os
import time

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, read_file, require, run_shoal, run_test, write_file
from harness.clocks import make_clock_prefix, set_clock_offset

DOWNTIME_SECONDS = 40


def check_promise():
    set_clock_offset(0)
    prefix = make_clock_prefix()
    cluster = Cluster("60s")
    cluster.create_volume(3, get_prefix=lambda node: prefix)
    cluster.run_checked("project", "create", "/genomes", "--undo-window", "6h")
    path = cluster.mount_volume() + "/genomes/samples"
    write_file(path, b"intact")
    time.sleep(12)

    cluster.stop_nodes(*cluster.server_names)
    time.sleep(DOWNTIME_SECONDS)
    set_clock_offset(0 if IS_CONTROL else -3600)
    for name in cluster.server_names:
        cluster[name].start()
    leader = require(cluster.get_leader(), "the set has no leader after its restart")
    time.sleep(8)
    selected_time = int(time.time())
    time.sleep(15)
    write_file(path, b"overwritten")
    time.sleep(3)
    set_clock_offset(0)
    time.sleep(12)
    require(cluster.get_leader() == leader, "the leader has changed")

    result = run_shoal("cp", "--at", f"@{selected_time}", path, copy_path := TEST_DIRECTORY + "/copy", check=False)
    if result.returncode != 0:
        is_refused = not IS_CONTROL and "is ambiguous" in result.stderr and not os.path.exists(copy_path)
        return not is_refused and f"--at failed: {result.stderr}"
    return (restored := read_file(copy_path)) != b"intact" and f"--at 15 s before the overwrite restored {restored}"


run_test(check_promise)
