"""Renames out of a directory are interrupted by a set's failure. stat of that directory must not wait for the set.

With --control, no rename is running at the failure.
"""
# Properties: seconds=60
import itertools
import os
import signal
import time

from harness import IS_CONTROL, LocalCluster, log, make_directory_on_set, require_timing, run_test, start_thread

OBSERVATION_DURATION_S = 30


def check_promise():
    cluster = LocalCluster(6, memory="32MiB", capacity="1GiB", replacement_delay="10m")
    client, observer = cluster.connect_client(), cluster.connect_client("20s")
    healthy_id = cluster.locate_path("/")["inode"]["set_id"]
    source = make_directory_on_set(cluster, client, "jobs", healthy_id)
    destination = make_directory_on_set(cluster, client, "done", 3 - healthy_id)

    def rename_files(name):
        for index in itertools.count():
            client.publish_file(f"{source}/{name}")
            client.rename(f"{source}/{name}", f"{destination}/{name}-{index}", 0)

    pids = [cluster.get_pid(name) for name in cluster.get_set(3 - healthy_id)["servers"]]
    for index in range(0 if IS_CONTROL else 24):
        start_thread(rename_files, index)
    time.sleep(0.05)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    require_timing(IS_CONTROL or cluster.connect_client("1s").list_directory(source)[0], "no rename was interrupted")
    calls, deadline = [], time.monotonic() + OBSERVATION_DURATION_S
    while (start_time := time.monotonic()) < deadline:
        result = observer.stat_path(source)[0]
        calls.append((round(time.monotonic() - start_time, 1), result))
        time.sleep(0.1)
    slow_calls = [call for call in calls if call[0] > 0.5]
    log(f"call_count={len(calls)} slow_calls={slow_calls}")
    if sum(duration for duration, _ in slow_calls) > 0.4 * OBSERVATION_DURATION_S:
        return f"stat of a directory on the healthy set waits; (seconds, result): {slow_calls}"


run_test(check_promise)
