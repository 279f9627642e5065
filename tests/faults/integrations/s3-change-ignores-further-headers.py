"""The S3 gateway must obey the checksum, condition or copy source of a change, or refuse it, as docs/gateways.md says.

Trigger: x-amz-checksum-* of a less common or unknown algorithm, or a condition or copy source as a parameter of a
presigned URL. With --control, the algorithm is SHA-256, and the others are headers. A plain presigned URL must work.
"""
# Properties: seconds=15
import base64

from gateway import run_s3_client, send_s3_request, serve_empty_bucket
from harness import IS_CONTROL, get_call_result, log, read_file, require, run_command, run_test

PUT, DELETE = ("-X", "PUT", "--data-binary"), ("-X", "DELETE")
CHECKSUM_SIZES = dict(sha256=32) if IS_CONTROL else dict(sha512=64, md5=16, xxhash64=8, unknown=8)
FIELDS = [("X-Amz-If-Match-Size", "0", DELETE), ("X-Amz-Copy-Source", "runs%2Fsource", (*PUT, ""))]


def check_promise():
    bucket, problems = serve_empty_bucket(), []
    require(send_s3_request("source", *PUT, "source")[0] == 200, "the upload of the source failed")

    def check_change(description, query, *options):
        require(send_s3_request("result", *PUT, "old")[0] == 200, "the first upload failed")
        status = send_s3_request("result" + query, *options)[0]
        content = read_file(bucket + "/result") if get_call_result(read_file, bucket + "/result") == "success" else None
        log(description, status, content)
        if content not in (b"old", b"source"):
            problems.append(f"{description} gave {status=}, and left {content=}")

    for name, size in CHECKSUM_SIZES.items():
        header = f"x-amz-checksum-{name}: {base64.b64encode(bytes(size)).decode()}"
        check_change(f"a wrong x-amz-checksum-{name}", "", *PUT, "new", "-H", header)
    for name, value, options in FIELDS:
        if IS_CONTROL:
            check_change(f"the header {name}", "", *options, "-H", f"{name}: {value}")
        else:
            check_change(f"the parameter {name}", f"?{name}={value}", *options)

    url = run_s3_client("link", "--expire=1h", "shoal:runs/source").stdout.strip()
    if (body := run_command("env", "-i", "curl", "-s", url).stdout) != "source":
        problems.append(f"the presigned {url=} gave {body=}")
    return problems


run_test(check_promise)
