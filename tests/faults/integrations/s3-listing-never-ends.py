"""The listing of a directory through the S3 gateway must have each name once, or end with an error.

Trigger: the directory has more subdirectories than one page, and more files than the rest of the next page. The
client's page size is 10 here, so that the test is short; its default is 1,000. With --complete, an error is not
accepted. With --control, all names fit on one page.
"""
# Properties: seconds=30 variant=complete
import subprocess
import sys

from gateway import S3_CLIENT_COMMAND, serve_empty_bucket
from harness import IS_CONTROL, run_test, write_file


def check_promise():
    bucket = serve_empty_bucket()
    for index in range(12):
        write_file(f"{bucket}/directory{index:02}/file", b"x")
        write_file(f"{bucket}/file{index:02}", b"x")
    arguments = ["lsf", f"--s3-list-chunk={1000 if IS_CONTROL else 10}", "shoal:runs"]
    result = subprocess.run(["timeout", "60", *S3_CLIENT_COMMAND, *arguments], capture_output=True)
    if b"NotImplemented" in result.stderr and not IS_CONTROL:
        return "--complete" in sys.argv and "the gateway refused the second page"
    names = result.stdout.split()
    if result.returncode != 0 or len(names) != 24:
        return f"rclone lsf exited with {result.returncode} (124: timeout), and printed {len(names)} names of 24"


run_test(check_promise)
