"""The S3 gateway must obey the headers of an upload, or refuse it.

Trigger: an upload whose body differs from x-amz-checksum-*, as after corruption in transit, or that asks for an append,
encryption or an object lock. With --signed, the body differs from its signed SHA-256.
With --control, the uploads have no such header, and the signed SHA-256 is right.
"""
# Properties: seconds=15 variant=signed
import base64
import hashlib
import sys

from gateway import send_s3_request, serve_empty_bucket
from harness import IS_CONTROL, read_file, require, run_test

PUT = "-X", "PUT", "--data-binary"
CHECKSUM_SIZES = dict(crc32=4, crc32c=4, crc64nvme=8, sha1=20, sha256=32)
HEADERS = [(f"x-amz-checksum-{name}", base64.b64encode(bytes(size)).decode()) for name, size in CHECKSUM_SIZES.items()]
HEADERS += [
    ("x-amz-write-offset-bytes", "3"),
    ("x-amz-write-offset-bytes", "0"),
    ("x-amz-server-side-encryption", "AES256"),
    ("x-amz-server-side-encryption-customer-algorithm", "AES256"),
    ("x-amz-object-lock-mode", "COMPLIANCE"),
    ("x-amz-object-lock-legal-hold", "ON"),
]


def check_promise():
    bucket, problems = serve_empty_bucket(), []

    def check_upload(description, *options, query="", payload_hash="UNSIGNED-PAYLOAD"):
        require(send_s3_request("result", *PUT, "old")[0] == 200, "the first upload failed")
        status = send_s3_request("result" + query, *PUT, "new", *options, payload_hash=payload_hash)[0]
        content = read_file(bucket + "/result")
        if (status == 200, content) != ((True, b"new") if IS_CONTROL else (False, b"old")):
            problems.append(f"an upload with {description} gave {status=}, and left {content=}")

    if "--signed" in sys.argv:
        check_upload("a signed SHA-256", payload_hash=hashlib.sha256(b"new" if IS_CONTROL else b"NEW").hexdigest())
        return problems
    for name, value in [("x-amz-meta-label", "3")] if IS_CONTROL else HEADERS:
        check_upload(f"the header {name}: {value}", "-H", f"{name}: {value}")
        # A presigned URL can have the header as a parameter.
        check_upload(f"the parameter {name}", query=f"?{name.title()}={value.replace('=', '%3D')}")
    return problems


run_test(check_promise)
