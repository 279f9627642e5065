"""The S3 gateway must use no CPU without requests after a mount has changed a tree that clients read.

Trigger: the documented client downloads a tree of 21 small objects in 7 directories, before and after its rename.
"""
# Properties: seconds=40
import os
import re
import time

from gateway import run_s3_client, serve_empty_bucket
from harness import TEST_DIRECTORY, log, read_file, require, run_command, run_test, write_file

DIRECTORY_COUNT, FILE_COUNT, IDLE_SECONDS, MAX_IDLE_CORES = 7, 3, 5, 0.1


def read_cpu_seconds():
    """Returns the CPU time of rclone."""
    process_ids = re.findall(r"pid=(\d+)", run_command("ss", "-Hltnp", "sport = 9001").stdout)
    require(len(process_ids) == 1, f"the gateway has {process_ids=}")
    fields = [read_file(f"/proc/{process_id}/stat").split() for process_id in process_ids]
    return sum(int(field[13]) + int(field[14]) for field in fields) / os.sysconf("SC_CLK_TCK")


def check_promise():
    bucket = serve_empty_bucket()
    for directory_index in range(DIRECTORY_COUNT):
        os.makedirs(directory := f"{bucket}/source/run{directory_index}")
        for file_index in range(FILE_COUNT):
            write_file(f"{directory}/file{file_index}", b"content")
    run_s3_client("sync", "shoal:runs", TEST_DIRECTORY + "/copy")
    os.rename(bucket + "/source", bucket + "/destination")
    run_s3_client("sync", "shoal:runs", TEST_DIRECTORY + "/copy")
    start_seconds = read_cpu_seconds()
    time.sleep(IDLE_SECONDS)
    idle_cores = (read_cpu_seconds() - start_seconds) / IDLE_SECONDS
    log(outcome := f"after the downloads, the gateway has {idle_cores=:.2f}")
    return idle_cores > MAX_IDLE_CORES and outcome


run_test(check_promise)
