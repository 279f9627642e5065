"""An S3 listing must have its keys in lexicographic order, on which clients rely to compare two listings.

Trigger: the file `b` is older than `a`. With --control, it is newer.
"""
# Properties: seconds=15
import os
import re

from gateway import send_s3_request, serve_empty_bucket
from harness import IS_CONTROL, require, run_test, write_file


def check_promise():
    bucket = serve_empty_bucket()
    for name, modification_time in ("a", 1700000000), ("b", 1710000000 if IS_CONTROL else 1690000000):
        write_file(f"{bucket}/{name}", b"content")
        os.utime(f"{bucket}/{name}", (modification_time, modification_time))
    status, body = send_s3_request("?delimiter=%2F")
    require(status == 200, f"the listing gave status={status}")
    return (keys := re.findall("<Key>(.*?)</Key>", body.decode())) != ["a", "b"] and f"the listing has keys={keys}"


run_test(check_promise)
