"""The S3 gateway must obey the signature, the key, the query and the conditions of a request, or refuse it."""
# Properties: seconds=15
import hashlib
import os

from gateway import run_s3_client, send_s3_request, serve_empty_bucket
from harness import run_command, run_test, write_file

ETAG = '"' + hashlib.md5(b"old").hexdigest() + '"'
# The only object is `directory/\u00e9`. The last field is the expected status.
REQUESTS = [
    ("directory/%C3%A9", (), 200),
    ("directory/%C3%A9?tagging=", (), 501),
    ("directory/%C3%A9?X-Amz-Unknown=1", (), 501),
    ("directory/%C3%A9", ("-H", "x-amz-server-side-encryption-customer-algorithm: AES256"), 501),
    ("directory/%C3%A9/", (), 501),
    ("directory//%C3%A9", (), 501),
    ("other/../directory/%C3%A9", (), 501),
    ("directory/e%CC%81", (), 404),
    ("link/%C3%A9", (), 403),
    ("directory", (), 404),
    ("directory/%C3%A9", ("-u", "ACCESS_KEY:WRONG_KEY"), 403),
    ("directory/%C3%A9", ("-H", "Authorization: none"), 403),
    ("directory/%C3%A9", ("-H", 'If-Match: "other"'), 501),
    ("directory/%C3%A9", ("-H", "If-Match: " + ETAG, "-r", "1-2"), 501),
    ("directory/%C3%A9", ("-r", "1-2"), 206),
    ("directory/%C3%A9", ("-H", "If-None-Match: " + ETAG), 304),
]


def check_promise():
    bucket, problems = serve_empty_bucket(), []
    os.symlink("directory", bucket + "/link")
    write_file(bucket + "/directory/\u00e9", b"old")
    for key, options, expected_status in REQUESTS:
        if (status := send_s3_request(key, *options)[0]) != expected_status:
            problems.append(f"{key=} with {options} gave {status=}")
    url = run_s3_client("link", "--expire=1h", "shoal:runs/directory/\u00e9").stdout.strip()
    if (body := run_command("env", "-i", "curl", "-s", url).stdout) != "old":
        problems.append(f"the presigned {url=} gave {body=}")
    return problems


run_test(check_promise)
