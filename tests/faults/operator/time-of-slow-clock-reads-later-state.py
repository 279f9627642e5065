"""`shoal cp --at` reads the state of the selected time, although the home's clocks have been an hour behind.

Two members' clocks are set back, and later corrected. One time is from before that fault, and one from within it.
With --initial, the clocks are behind from the start, so the times may be refused as ambiguous. With --restart, they
are also corrected during a restart of the servers. With --exact, they are behind from the start, and no time may be
refused. With --control, they are always right.
"""
# Properties: seconds=90 variant=initial,restart,exact
import os
import sys
import time

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, read_file, require, run_shoal, run_test, write_file
from harness.clocks import make_clock_prefix, set_clock_offset

CLOCK_ERROR = 0 if IS_CONTROL else -3600
IS_INITIAL = "--initial" in sys.argv or "--restart" in sys.argv


def get_prefix(node):
    prefix = make_clock_prefix()
    return [] if node.name == "s3" else prefix


def check_promise():
    set_clock_offset(CLOCK_ERROR if IS_INITIAL or "--exact" in sys.argv else 0)
    cluster = Cluster()
    cluster.create_volume(3, get_prefix=get_prefix)
    cluster.run_checked("project", "create", "/genomes", "--undo-window", "6h")
    path = cluster.mount_volume() + "/genomes/samples"
    selected_times = {}
    phases = [(b"before the fault", CLOCK_ERROR), (b"during the fault", 0)]
    for content, next_offset in phases[1:] if IS_INITIAL else phases:
        write_file(path, content)
        time.sleep(18)
        selected_times[content] = int(time.time())
        time.sleep(6)
        write_file(path, b"later")
        time.sleep(6)
        stopped_names = cluster.server_names if "--restart" in sys.argv else []
        cluster.stop_nodes(*stopped_names)
        set_clock_offset(next_offset)
        for name in stopped_names:
            cluster[name].start()
        require(cluster.get_leader(), "the set has no leader")
        time.sleep(12)
    problems = []
    for content, selected_time in selected_times.items():
        copy_path = f"{TEST_DIRECTORY}/copy-{selected_time}"
        result = run_shoal("cp", "--at", f"@{selected_time}", path, copy_path, check=False)
        if result.returncode != 0:
            if IS_CONTROL or not IS_INITIAL or "is ambiguous" not in result.stderr or os.path.exists(copy_path):
                problems.append(f"--at failed: {result.stderr}")
        elif (restored := read_file(copy_path)) != content:
            problems.append(f"--at a time with the content {content} restored {restored}")
    return problems


run_test(check_promise)
