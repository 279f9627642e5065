"""A successful GET of a file that a mount replaces by rename must return one whole version.

Trigger: a job publishes versions of two sizes by rename while a client downloads the key. With --control, the job
renames them to another name.
"""
# Properties: seconds=30
import collections
import os
import time

from gateway import send_s3_request, serve_empty_bucket
from harness import IS_CONTROL, require, run_test, start_thread, write_file


def check_promise():
    bucket = serve_empty_bucket()
    versions, results = [b"a" * 100000, b"b" * 200000], collections.Counter()
    write_file(bucket + "/results/current", versions[0])

    def publish_versions():
        for index in range(2000):
            write_file(bucket + "/new", versions[index % 2])
            os.rename(bucket + "/new", bucket + ("/results/other" if IS_CONTROL else "/results/current"))
            time.sleep(0.05)

    start_thread(publish_versions)
    for _ in range(80):
        status, body = send_s3_request("results/current")
        if status == 200:
            results["whole" if body in versions else f"{body.count(b'a')} bytes a, {body.count(b'b')} bytes b"] += 1
    require(results["whole"], "no download succeeded")
    return len(results) > 1 and f"the complete replies with status 200 had {dict(results)}"


run_test(check_promise)
