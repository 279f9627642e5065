"""A successful DELETE must remove the key.

Trigger: the gateway's user cannot read the key's directory. With --control, the user owns it.
"""
# Properties: seconds=30
import os

from gateway import send_s3_request, serve_empty_bucket
from harness import IS_CONTROL, run_test, write_file
from harness.processes import USER_ID


def check_promise():
    bucket = serve_empty_bucket()
    write_file(path := bucket + "/job/reads.bam", b"content")
    os.chmod(bucket + "/job", 0o700)
    if IS_CONTROL:
        os.chown(bucket + "/job", USER_ID, USER_ID)
    status = send_s3_request("job/reads.bam", "-X", "DELETE")[0]
    return status == 204 and os.path.exists(path) and "DELETE gave 204, but the file exists"


run_test(check_promise)
