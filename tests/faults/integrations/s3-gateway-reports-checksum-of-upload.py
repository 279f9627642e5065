"""After a mount rewrites an uploaded file, GET must not report the upload's checksum.

boto3 and the AWS CLI send x-amz-checksum-crc32 by default, verify it, and so cannot download the file any more.
Trigger: a mount removes the file and writes a new one. With --control, the new content is uploaded.
"""
# Properties: seconds=30
import base64
import os
import re
import zlib

from gateway import send_s3_request, serve_empty_bucket
from harness import IS_CONTROL, TEST_DIRECTORY, require, run_test, write_file


def check_promise():
    bucket = serve_empty_bucket()
    encode_checksum = lambda content: base64.b64encode(zlib.crc32(content).to_bytes(4, "big")).decode()

    def upload_content(content):
        write_file(source_path := TEST_DIRECTORY + "/source", content)
        header = "x-amz-checksum-crc32: " + encode_checksum(content)
        status = send_s3_request("sheet.csv", "-T", source_path, "-H", header)[0]
        if status == 501:
            status = send_s3_request("sheet.csv", "-T", source_path)[0]
        require(status == 200, f"the upload gave status={status}")

    upload_content(b"old")
    os.unlink(bucket + "/sheet.csv")
    upload_content(b"new") if IS_CONTROL else write_file(bucket + "/sheet.csv", b"new")
    status, reply = send_s3_request("sheet.csv", "-i")
    require(status == 200 and reply.endswith(b"new"), f"the download gave status={status}")
    checksum = re.search(r"x-amz-checksum-crc32: (\S+)", reply.decode(), re.IGNORECASE)
    if checksum and checksum[1] != encode_checksum(b"new"):
        return f"GET reports crc32={checksum[1]}, but its content has crc32={encode_checksum(b'new')}"


run_test(check_promise)
