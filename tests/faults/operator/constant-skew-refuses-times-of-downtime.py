"""`shoal cp --at` reads a time at which the home was down, although another set's clocks are 2 s ahead.

Promise: the undo window keeps every 10 s state, and `--at` reads the last one at or before its time (U3).

Trigger: the home is down for 3 minutes, while a client writes to two other sets whose clocks disagree. With --control,
all clocks are right.
"""
# Properties: seconds=230
import os
import time

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, make_directory_on_set, read_file, require, run_shoal, run_test
from harness.clocks import make_node_clock_prefix, set_clock_offset

# An epoch, the skew and the step of the clocks that the manual tolerates.
MAX_ERROR_SECONDS = 10 + 2 + 15


def write_current_times(client, files, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        for file in files:
            client.library.write_range(file, b"%d" % time.time(), 0)
        time.sleep(0.5)


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(9, get_prefix=make_node_clock_prefix)
    cluster.run_checked("project", "create", "/genomes", "--undo-window", "6h")
    home_id = cluster.locate_path("/genomes")["inode"]["set_id"]
    home_members, other_ids = cluster.list_members(home_id), sorted({1, 2, 3} - {home_id})
    client = cluster.connect_client(raises_errors=True)
    paths = [make_directory_on_set(cluster, client, f"genomes/run{id}-", id) + "/time" for id in other_ids]
    files = [client.open_file(path, os.O_RDWR | os.O_CREAT) for path in paths]
    for name in cluster.list_members(other_ids[0]):
        set_clock_offset(0 if IS_CONTROL else 2, name)
    write_current_times(client, files, 12)

    cluster.stop_nodes(*home_members)
    write_current_times(client, files, 150)
    selected_time = int(time.time())
    write_current_times(client, files, 30)
    for name in home_members:
        cluster[name].start()
    require(cluster.get_leader(home_id), "the home has no leader after its restart")
    write_current_times(client, files, 12)

    arguments = "--config", cluster.client_config, "--at", f"@{selected_time}", "shoal:" + paths[1]
    result = run_shoal("cp", *arguments, copy_path := TEST_DIRECTORY + "/copy", check=False)
    if result.returncode != 0:
        return f"--at failed: {result.stderr}"
    error_seconds = int(read_file(copy_path)) - selected_time
    return abs(error_seconds) > MAX_ERROR_SECONDS and f"--at restored a state that is off by {error_seconds} s"


run_test(check_promise)
