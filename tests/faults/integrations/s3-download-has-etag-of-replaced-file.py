"""A download with If-Match must not return another version. With --unconditional, its ETag must match its content.

Trigger: a file is replaced by rename between the computation of its ETag and its download. Both versions have the same
modification time. With --control, the new version gets another name.
"""
# Properties: seconds=10 variant=unconditional
import hashlib
import os
import shutil
import sys

from gateway import send_s3_request, serve_empty_bucket
from harness import IS_CONTROL, TEST_DIRECTORY, read_file, require, run_test, write_file


def compute_etag(content):
    return f'"{hashlib.md5(content).hexdigest()}"'


def check_promise():
    bucket, header_path = serve_empty_bucket(), TEST_DIRECTORY + "/headers"
    for name in "old", "new":
        write_file(f"{bucket}/{name}", name.encode())
        os.utime(f"{bucket}/{name}", (1e9, 1e9))
    # The gateway's PATH starts with TEST_DIRECTORY.
    script = f'#!/bin/sh\n{shutil.which("md5sum")} "$@" || exit\ncd /mnt/shoal/buckets/runs\n'
    script += f'case $1 in */old) [ ! -e new ] || mv new {"other" if IS_CONTROL else "old"};; esac\n'
    write_file(TEST_DIRECTORY + "/md5sum", script.encode())
    os.chmod(TEST_DIRECTORY + "/md5sum", 0o755)

    if "--unconditional" not in sys.argv:
        status, body = send_s3_request("old", "-H", "If-Match: " + compute_etag(b"old"))
        is_correct = status in (412, 501) or (status, body) == (200, b"old")
        return not is_correct and f"If-Match of the old version gave {status=} {body=}"
    status, body = send_s3_request("old", "-D", header_path)
    require(status == 200 and not os.path.exists(bucket + "/new"), f"{status=}, or the file was not renamed")
    return compute_etag(body).encode() not in read_file(header_path) and f"the ETag is not that of {body=}"


run_test(check_promise)
