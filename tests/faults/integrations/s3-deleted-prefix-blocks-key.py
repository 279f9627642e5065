"""An upload to the name of a directory, which stays after the deletion of its keys, must succeed or name the cause.

Trigger: plain use. With --removed, a mount then removes the directory, and the upload must succeed at once.
With --control, the upload has another key.
"""
# Properties: seconds=10 variant=removed
import os
import sys

from gateway import send_s3_request, serve_empty_bucket
from harness import IS_CONTROL, require, run_test

PUT = "-X", "PUT", "--data-binary", "content"


def check_promise():
    # rclone must not clean its cache directory during the test, however slow that is.
    bucket, key = serve_empty_bucket(RCLONE_VFS_CACHE_POLL_INTERVAL="1h"), "other" if IS_CONTROL else "output"
    require(send_s3_request("output/part", *PUT)[0] == 200, "the upload failed")
    require(send_s3_request("output/part", "-X", "DELETE")[0] == 204, "the deletion failed")
    status, body = send_s3_request(key, *PUT)
    if status == 409 and b"names a directory" in body:
        if "--removed" not in sys.argv:
            return not os.path.isdir(f"{bucket}/{key}") and "the refused upload removed the directory"
        os.rmdir(f"{bucket}/{key}")
        status = send_s3_request(key, *PUT)[0]
        return status != 200 and f"after the directory's removal, the upload gave {status=}"
    return status != 200 and f"the upload to an empty bucket gave {status=} {body=}"


run_test(check_promise)
