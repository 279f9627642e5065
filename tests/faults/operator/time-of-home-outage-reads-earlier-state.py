"""`shoal cp --at` restores no outdated state for a time at which the home was down and another set's clocks were ahead.

Promise: `--at` reads the last 10 s boundary at or before its time, on the clocks of the project's home (U3).
Those clocks are always right here.

Trigger: the clocks of another set jump ahead while the home is down, and a file on that set is overwritten 20 s before
the selected time. The time may be refused as ambiguous, but not with --control, where no clock jumps.
"""
# Properties: seconds=75
import os
import time

from harness import (
    IS_CONTROL,
    TEST_DIRECTORY,
    Cluster,
    make_directory_on_set,
    read_file,
    require,
    run_shoal,
    run_test,
)
from harness.clocks import make_node_clock_prefix, set_clock_offset


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6, get_prefix=make_node_clock_prefix)
    cluster.run_checked("project", "create", "/genomes", "--undo-window", "6h")
    home_id = cluster.locate_path("/genomes")["inode"]["set_id"]
    home_members, other_members = cluster.list_members(home_id), cluster.list_members(3 - home_id)
    client = cluster.connect_client(raises_errors=True)
    path = make_directory_on_set(cluster, client, "genomes/run", 3 - home_id) + "/samples"
    file = client.open_file(path, os.O_RDWR | os.O_CREAT)
    client.library.write_range(file, b"old", 0)
    time.sleep(12)

    cluster.stop_nodes(*home_members)
    for name in other_members:
        set_clock_offset(0 if IS_CONTROL else 3600, name)
    time.sleep(4)
    client.library.write_range(file, b"new", 0)
    time.sleep(20)
    selected_time = int(time.time())
    time.sleep(3)
    for name in home_members:
        cluster[name].start()
    require(cluster.get_leader(home_id), "the home has no leader after its restart")
    time.sleep(12)

    arguments = "--config", cluster.client_config, "--at", f"@{selected_time}", "shoal:" + path
    result = run_shoal("cp", *arguments, copy_path := TEST_DIRECTORY + "/copy", check=False)
    if result.returncode != 0:
        return (IS_CONTROL or "is ambiguous" not in result.stderr) and f"--at failed: {result.stderr}"
    return (restored := read_file(copy_path)) != b"new" and f"--at 20 s after the write of b'new' restored {restored}"


run_test(check_promise)
