"""`shoal cp --at` reads a time of the home's downtime, although the clocks were later set back by 2 s.

Promise: the undo window keeps every 10 s state, and `--at` reads the last one at or before its time (U3). A refusal
is documented only after a jump of over 15 s.

Trigger: a downtime with correct clocks, and at any later time in the undo window a step back of 2 s. With
--control, there is no step.
"""
# Properties: seconds=75
import time

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, read_file, require, run_shoal, run_test, write_file
from harness.clocks import make_clock_prefix, set_clock_offset


def check_promise():
    set_clock_offset(0)
    prefix = make_clock_prefix()
    cluster = Cluster("60s")
    cluster.create_volume(3, get_prefix=lambda node: prefix)
    cluster.run_checked("project", "create", "/genomes", "--undo-window", "6h")
    path = cluster.mount_volume() + "/genomes/samples"
    write_file(path, b"intact")

    cluster.stop_nodes(*cluster.server_names)
    time.sleep(20)
    selected_time = int(time.time())
    time.sleep(20)
    for name in cluster.server_names:
        cluster[name].start()
    require(cluster.get_leader(), "the set has no leader after its restart")
    write_file(path, b"overwritten")
    time.sleep(12)
    set_clock_offset(0 if IS_CONTROL else -2)
    for _ in range(60):
        write_file(path, b"overwritten")
        time.sleep(0.2)

    result = run_shoal("cp", "--at", f"@{selected_time}", path, copy_path := TEST_DIRECTORY + "/copy", check=False)
    if result.returncode != 0:
        return f"--at failed: {result.stderr}"
    return (restored := read_file(copy_path)) != b"intact" and f"--at restored {restored}"


run_test(check_promise)
