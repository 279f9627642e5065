"""Writers on two mounts fill a project while the cluster grows and the leader of the project's home is killed.
No writer may get EDQUOT early or another error, the overshoot must stay within its bound, and the usage must be
exact, also after a drain of the home's set.
"""
# Properties: seconds=40 cores=2
import json
import os
import signal
import time

from harness import (
    LocalCluster,
    get_call_result,
    log,
    require,
    require_within,
    run_shoal,
    run_test,
    start_thread,
    write_file,
)

FILE_SIZE = 8192
MAX_FILE_COUNT = 1500
MAX_OVERSHOOT_SECONDS = 12
WRITER_COUNT = 4
WRITE_PERIOD_SECONDS = 0.02


def publish_file(path):
    write_file(path + ".tmp", bytes(FILE_SIZE))
    os.rename(path + ".tmp", path)


def publish_until_error(directory, prefix, completion_times, results):
    for index in range(10 * MAX_FILE_COUNT):
        if (result := get_call_result(publish_file, f"{directory}/{prefix}-{index}")) != "success":
            break
        completion_times.append(time.monotonic())
        time.sleep(WRITE_PERIOD_SECONDS)
    results.append(result)


def compare_usage(cluster, directory):
    sizes = [entry.stat().st_size for entry in os.scandir(directory)]
    expected = sum(sizes), len(sizes) + 1
    project = json.loads(cluster.run_checked("project", "usage", "/project", "--json").stdout)["projects"][0]
    actual = project["used_bytes"], project["used_files"]
    return [] if actual == expected else [f"the usage differs from the listing: {actual=} {expected=}"]


def check_promise():
    cluster = LocalCluster(6, widening_threshold=64)
    cluster.run_checked("project", "create", "/project", "--max-bytes", MAX_FILE_COUNT * FILE_SIZE)
    directories = cluster.mount_volume() + "/project", cluster.mount_volume(options="project=/project")
    completion_times, results = [], []
    for index in range(WRITER_COUNT):
        start_thread(publish_until_error, directories[index % 2], index, completion_times, results)
    require_within(lambda: len(completion_times) > MAX_FILE_COUNT // 5 or results, 120, "the first files")
    cluster.add_servers(3)
    require_within(lambda: len(completion_times) > MAX_FILE_COUNT * 4 // 5 or results, 120, "further files")
    home_set_id = cluster.locate_path("/project")["inode"]["set_id"]
    os.kill(cluster.get_pid(cluster.get_leader(home_set_id)), signal.SIGKILL)
    require_within(lambda: len(results) == WRITER_COUNT, 120, "the end of the writers")
    log(f"file_count={len(completion_times)} {MAX_FILE_COUNT=} {results=}")
    if set(results) != {"EDQUOT"} or len(completion_times) < MAX_FILE_COUNT:
        return f"the writers ended with {results} after {len(completion_times)} of {MAX_FILE_COUNT} files"
    problems = []
    # Each writer can also have one admitted write in progress.
    deadline = sorted(completion_times)[MAX_FILE_COUNT - 1] + MAX_OVERSHOOT_SECONDS
    if (late_count := sum(completion_time > deadline for completion_time in completion_times)) > WRITER_COUNT:
        problems.append(f"{late_count} files were written over {MAX_OVERSHOOT_SECONDS} s after the project was full")
    problems += compare_usage(cluster, directories[0])
    run_shoal("cluster", "up", cluster.directory)
    require(cluster.wait_for_balance(120), "the rebalance did not end")
    cluster.run_checked("drain-set", cluster.locate_path("/project")["inode"]["set_id"])
    require(cluster.wait_for_balance(120), "the drain did not end")
    problems += compare_usage(cluster, directories[1])
    if (result := get_call_result(publish_file, directories[0] + "/last")) != "EDQUOT":
        problems.append(f"a write after the drain gave {result}")
    cluster.run_checked("fsck")
    return problems


run_test(check_promise)
