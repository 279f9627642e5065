"""A recursive listing through the S3 gateway must have every key that exists throughout, or fail.

Trigger: a job creates and removes a scratch directory in the bucket while a client runs `rclone sync --fast-list`.
With --control, the job creates and removes a file.
"""
# Properties: seconds=30
import os
import time

from gateway import run_s3_client, serve_empty_bucket
from harness import IS_CONTROL, TEST_DIRECTORY, require, run_test, start_thread, write_file


def check_promise():
    bucket = serve_empty_bucket()
    for index in range(50):
        write_file(f"{bucket}/reads-{index}.bam", b"x" * 100000)
    local_directory = TEST_DIRECTORY + "/local"
    run_s3_client("sync", "--fast-list", "shoal:runs", local_directory)
    count_copies = lambda: sum(name.endswith(".bam") for name in os.listdir(local_directory))
    require(count_copies() == 50, "the first sync is incomplete")

    def run_job():
        path = bucket + "/tmp"
        for _ in range(600):
            write_file(path, b"") if IS_CONTROL else os.mkdir(path)
            time.sleep(0.1)
            os.unlink(path) if IS_CONTROL else os.rmdir(path)
            time.sleep(0.1)

    start_thread(run_job)
    for attempt in range(25):
        # Without the documented RCLONE_DISABLE, the client requests one recursive listing.
        options = ["--fast-list"] if attempt % 5 == 4 else ["--fast-list", "--disable=Copy"]
        exit_code = run_s3_client("sync", *options, "shoal:runs", local_directory, check=False).returncode
        if count_copies() != 50:
            return f"sync {attempt + 1} exited with {exit_code}, and left {count_copies()} of 50 unchanged files"


run_test(check_promise)
