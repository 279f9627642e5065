"""An S3 upload that fails must leave the key's earlier object.

Trigger: the body does not match its Content-MD5. With --control, it matches.
"""
# Properties: seconds=15
import base64
import hashlib
import os

from gateway import send_s3_request, serve_empty_bucket
from harness import IS_CONTROL, read_file, run_test, write_file


def check_promise():
    write_file(path := serve_empty_bucket() + "/result", b"old")
    checksum = base64.b64encode(hashlib.md5(b"new" if IS_CONTROL else b"other").digest()).decode()
    status = send_s3_request("result", "-X", "PUT", "--data-binary", "new", "-H", "Content-MD5: " + checksum)[0]
    if not os.path.exists(path):
        return f"the upload gave status={status}, and the earlier object no longer exists"
    if (content := read_file(path)) != (b"new" if IS_CONTROL else b"old"):
        return f"the upload gave status={status}, and the key has {content}"


run_test(check_promise)
