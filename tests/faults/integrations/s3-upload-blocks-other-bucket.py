"""Concurrent uploads of one key to two buckets must both succeed.

Trigger: rclone is stopped until both uploads have arrived. With --control, the keys differ.
"""
# Properties: seconds=10
import concurrent.futures
import os
import re
import signal

from gateway import send_s3_request, serve_empty_bucket
from harness import IS_CONTROL, require_within, run_command, run_test
from harness.processes import USER_ID

PUT = "-X", "PUT", "--data-binary", "content"


def count_upload_connections():
    return len(run_command("ss", "-Htn", "state", "established", "dport = 9001").stdout.splitlines())


def check_promise():
    os.mkdir(other_bucket := os.path.dirname(serve_empty_bucket()) + "/other")
    os.chown(other_bucket, USER_ID, USER_ID)
    rclone_pid = int(re.search(r"pid=(\d+)", run_command("ss", "-Hltnp", "sport = 9001").stdout)[1])
    os.kill(rclone_pid, signal.SIGSTOP)
    executor, keys = concurrent.futures.ThreadPoolExecutor(), {"runs": "key", "other": "key2" if IS_CONTROL else "key"}
    uploads = [executor.submit(send_s3_request, key, *PUT, bucket=bucket) for bucket, key in keys.items()]
    have_arrived = lambda: count_upload_connections() + sum(upload.done() for upload in uploads) >= 2
    require_within(have_arrived, 60, "both uploads have arrived")
    os.kill(rclone_pid, signal.SIGCONT)
    statuses = [upload.result()[0] for upload in uploads]
    return statuses != [200, 200] and f"the uploads gave {statuses=}"


run_test(check_promise)
