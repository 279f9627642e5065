"""A time that the clocks skipped in correcting a setback is read as the true time, or refused.

Promise: `--at` reads the last 10 s boundary at or before its time, or refuses that time as ambiguous (U3).

Trigger: the home is down for 25 s while its clocks are 90 s behind, well before their correction. The selected time
is after that downtime, and the slow clocks never show it. With --control, there is no downtime.
"""
# Properties: seconds=100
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
    write_file(path, b"first")
    time.sleep(6)
    set_clock_offset(-90)
    time.sleep(15)
    if not IS_CONTROL:
        cluster.stop_nodes(*cluster.server_names)
        time.sleep(25)
        for name in cluster.server_names:
            cluster[name].start()
        require(cluster.get_leader(), "the set has no leader after its restart")
    write_file(path, b"good")
    time.sleep(15)
    selected_time = int(time.time()) + 4
    time.sleep(7)
    write_file(path, b"damaged")
    time.sleep(8)
    set_clock_offset(0)
    time.sleep(12)
    result = run_shoal("cp", "--at", f"@{selected_time}", path, copy_path := TEST_DIRECTORY + "/copy", check=False)
    if result.returncode != 0:
        return (IS_CONTROL or "is ambiguous" not in result.stderr) and f"--at failed: {result.stderr}"
    return (restored := read_file(copy_path)) != b"good" and f"--at 3 s before the damage restored {restored}"


run_test(check_promise)
