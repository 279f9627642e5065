"""The S3 gateway must obey the signature, the key, the query and the conditions of a request, or refuse it."""
# Properties: seconds=15
import hashlib
import os

from gateway import UPLOAD_PATH, run_s3_client, send_s3_request, serve_empty_bucket
from harness import MIB, make_content, read_file, run_test, write_file
from harness.processes import USER_ID

PUT = "-X", "PUT", "--data-binary", "new"
ETAG = '"' + hashlib.md5(b"old").hexdigest() + '"'
EARLIER_TIME = "Sat, 01 Jan 2000 00:00:00 GMT"
# None of these may change the object `directory/\u00e9`. The last field is the expected status.
REQUESTS = [
    ("directory/%C3%A9?tagging=", PUT, 501),
    ("directory/%C3%A9?tagging=", ("-X", "DELETE"), 501),
    ("directory/%C3%A9", (*PUT, "-H", "If-None-Match: *"), 501),
    ("directory/%C3%A9", (*PUT, "-H", 'If-Match: "other"'), 501),
    ("directory/%C3%A9", (*PUT, "-H", "If-Unmodified-Since: " + EARLIER_TIME), 501),
    ("directory/%C3%A9", ("-X", "DELETE", "-H", "x-amz-if-match-size: 0"), 501),
    ("directory/%C3%A9", ("-X", "DELETE", "-H", "x-amz-if-match-last-modified-time: " + EARLIER_TIME), 501),
    ("directory/%C3%A9/", ("-X", "DELETE"), 501),
    ("directory//%C3%A9", PUT, 501),
    ("other/../directory/%C3%A9", PUT, 501),
    ("directory/e%CC%81", PUT, 200),
    ("link/%C3%A9", PUT, 500),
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
    for key, options, expected_status in REQUESTS:
        write_file(path := bucket + "/directory/\u00e9", b"old")
        for owned_path in os.path.dirname(path), path:
            os.chown(owned_path, USER_ID, USER_ID)
        status = send_s3_request(key, *options)[0]
        content = read_file(path) if os.path.exists(path) else None
        if (status, content) != (expected_status, b"old"):
            problems.append(f"key={key} with {options} gave status={status}, and left content={content}")

    write_file(UPLOAD_PATH, framed_body := b"3\r\nnew\r\n0\r\nx-amz-checksum-crc32:a+NERQ==\r\n\r\n")
    send_s3_request("framed", "-T", UPLOAD_PATH, payload_hash="STREAMING-UNSIGNED-PAYLOAD-TRAILER")
    if os.path.exists(bucket + "/framed") and read_file(bucket + "/framed") == framed_body:
        problems.append("an upload with a trailing checksum was stored with its framing")

    write_file(UPLOAD_PATH, content := make_content("parts", 11 * MIB))
    run_s3_client("copyto", "--s3-use-multipart-uploads=true", "--s3-upload-cutoff=5M", UPLOAD_PATH, "shoal:runs/parts")
    if read_file(bucket + "/parts") != content:
        problems.append("a multipart upload has wrong content")
    return problems


run_test(check_promise)
