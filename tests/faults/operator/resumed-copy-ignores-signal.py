"""SIGTERM must stop `shoal cp --resume` during its first walk. With --control, the copy runs without --resume.
"""
# Properties: seconds=60
import os
import signal
import subprocess
import time

from harness import (
    IS_CONTROL,
    SHOAL,
    TEST_DIRECTORY,
    LocalCluster,
    log,
    require_timing,
    require_within,
    run_shoal,
    run_test,
)

DIRECTORY_COUNT, FILE_COUNT = 200, 500
MAX_RUNNING_CALL_COUNT = 1024


def count_status_requests(cluster):
    servers = cluster.get_counters()["servers"]
    return sum(server.get("request_counts", {}).get("get_attributes", 0) for server in servers)


def check_promise():
    cluster = LocalCluster(3)
    for directory_index in range(DIRECTORY_COUNT):
        os.makedirs(f"{TEST_DIRECTORY}/input/run{directory_index}")
        os.makedirs(f"{TEST_DIRECTORY}/output/run{directory_index}")
        for index in range(FILE_COUNT):
            os.mknod(f"{TEST_DIRECTORY}/input/run{directory_index}/{index}")
    run_shoal("cp", "--config", cluster.client_config, TEST_DIRECTORY + "/input", "shoal:/runs")
    options = [TEST_DIRECTORY + "/new"] if IS_CONTROL else [TEST_DIRECTORY + "/output", "--resume"]
    copy = subprocess.Popen([SHOAL, "cp", "--config", cluster.client_config, "shoal:/runs", *options])
    require_within(lambda: count_status_requests(cluster) > 1000, 30, "the start of the copy")
    require_timing(copy.poll() is None, "the copy ended before the signal")
    copy.send_signal(signal.SIGTERM)
    start_time = time.monotonic()
    request_count = count_status_requests(cluster)
    copy.wait(120)
    request_count = count_status_requests(cluster) - request_count
    log(f"exit {time.monotonic() - start_time:.1f} s after the signal: {request_count=}")
    if request_count > 10 * MAX_RUNNING_CALL_COUNT:
        return f"after SIGTERM, the copy examined {request_count} of {DIRECTORY_COUNT * FILE_COUNT} files"


run_test(check_promise)
