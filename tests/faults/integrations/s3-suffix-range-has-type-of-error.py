"""A suffix range must return the object's end, and no Content-Type but the object's.

Trigger: the range is longer than the object. With --control, it is as long.
"""
# Properties: seconds=10
import re

from gateway import send_s3_request, serve_empty_bucket
from harness import IS_CONTROL, TEST_DIRECTORY, read_file, run_test, write_file


def check_promise():
    write_file(serve_empty_bucket() + "/image.png", b"0123456789")
    header_path = TEST_DIRECTORY + "/headers"
    status, body = send_s3_request("image.png", "-r", "-10" if IS_CONTROL else "-100", "-D", header_path)
    types = re.findall(rb"(?i)content-type: (\S+)", read_file(header_path))
    is_correct = (status, body) == (206, b"0123456789") and types in ([], [b"image/png"])
    return not is_correct and f"the download gave {status=} {body=} {types=}"


run_test(check_promise)
