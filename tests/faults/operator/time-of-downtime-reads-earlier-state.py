"""`shoal cp --at` restores no outdated state for a time at which the project's home was down.

Promise: "`--at` reads the last 10 s boundary at or before that time" (docs/snapshots.md).

Trigger: the servers' clocks are ahead, and are corrected. At any later time in the undo window, the home is down for
as long as that error, within 15 s. The selected time is in that downtime, and no clock has shown it before. It may
be refused as ambiguous, but not with --right-clocks or --control, where the clocks are always right.
"""
# Properties: seconds=100 variant=right-clocks
import os
import sys
import time

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, read_file, require, run_shoal, run_test, write_file
from harness.clocks import make_clock_prefix, set_clock_offset

CLOCK_ERROR_SECONDS = DOWNTIME_SECONDS = 36
HAS_WRONG_CLOCKS = not IS_CONTROL and "--right-clocks" not in sys.argv


def check_promise():
    set_clock_offset(CLOCK_ERROR_SECONDS if HAS_WRONG_CLOCKS else 0)
    prefix = make_clock_prefix()
    cluster = Cluster("60s")
    cluster.create_volume(3, get_prefix=lambda node: prefix)
    cluster.run_checked("project", "create", "/genomes", "--undo-window", "6h")
    path = cluster.mount_volume() + "/genomes/samples"
    write_file(path, b"old")
    set_clock_offset(0)
    time.sleep(CLOCK_ERROR_SECONDS + 4)
    write_file(path, b"new")
    selected_time = int(time.time()) + 15
    time.sleep(2)

    cluster.stop_nodes(*cluster.server_names)
    time.sleep(DOWNTIME_SECONDS)
    for name in cluster.server_names:
        cluster[name].start()
    require(cluster.get_leader(), "the set has no leader after its restart")
    time.sleep(12)
    result = run_shoal("cp", "--at", f"@{selected_time}", path, copy_path := TEST_DIRECTORY + "/copy", check=False)
    if result.returncode != 0:
        is_refused = HAS_WRONG_CLOCKS and "is ambiguous" in result.stderr and not os.path.exists(copy_path)
        return not is_refused and f"--at failed: {result.stderr}"
    return (restored := read_file(copy_path)) != b"new" and f"--at 15 s after the write of b'new' restored {restored}"


run_test(check_promise)
