"""The S3 gateway refuses every change, and alters nothing, although its user owns the files. So does rclone's own port.

A writable gateway removed the earlier object for a wrong Content-MD5, and stored a body with a wrong signed SHA-256.
"""
# Properties: seconds=15
import base64
import hashlib
import os

from gateway import UPLOAD_PATH, run_s3_client, send_s3_request, serve_empty_bucket
from harness import MIB, require, run_command, run_test, write_file
from harness.processes import USER_ID
from harness.trees import compare_trees, describe_tree

PUT, POST, DELETE = ("-X", "PUT", "--data-binary", "new"), ("-X", "POST", "--data-binary"), ("-X", "DELETE")
WRONG_MD5 = base64.b64encode(hashlib.md5(b"other").digest()).decode()
# The key, the options of curl, and further arguments of send_s3_request.
REQUESTS = [
    ("directory/object", (*PUT, "-H", "Content-MD5: " + WRONG_MD5), {}),
    ("directory/object", PUT, dict(payload_hash=hashlib.sha256(b"other").hexdigest())),
    ("directory/object", PUT, dict(payload_hash="STREAMING-UNSIGNED-PAYLOAD-TRAILER")),
    ("directory/object", PUT, {}),
    ("directory/object", (*PUT, "-H", "If-None-Match: *"), {}),
    ("directory/object", (*PUT, "-H", "x-amz-checksum-crc32: AAAAAA=="), {}),
    ("directory/object", (*PUT, "-H", "x-amz-write-offset-bytes: 3"), {}),
    ("directory/object?tagging=", PUT, {}),
    ("directory/object?tagging=", DELETE, {}),
    ("directory/object?partNumber=1&uploadId=1", PUT, {}),
    ("directory/object?uploadId=1", (*POST, "<CompleteMultipartUpload/>"), {}),
    ("directory/object?uploads=", (*POST, ""), {}),
    ("directory/object", DELETE, {}),
    ("?delete=", (*POST, "<Delete><Object><Key>directory/object</Key></Object></Delete>"), {}),
    ("copy", ("-X", "PUT", "-H", "x-amz-copy-source: runs/directory/object"), {}),
    ("directory", PUT, {}),
    ("link", PUT, {}),
    ("new/", PUT, {}),
    ("new/object", PUT, {}),
    ("", ("-X", "PUT"), dict(bucket="new")),
    ("", DELETE, dict(bucket="empty")),
]
CLIENT_COMMANDS = [
    ("copyto", UPLOAD_PATH, "shoal:runs/directory/object"),
    ("copyto", "--s3-upload-cutoff=5M", UPLOAD_PATH, "shoal:runs/directory/object"),
    ("moveto", "shoal:runs/directory/object", "shoal:runs/moved"),
    ("deletefile", "shoal:runs/directory/object"),
    ("purge", "shoal:runs/directory"),
]


def check_promise():
    bucket, problems = serve_empty_bucket(), []
    write_file(bucket + "/directory/object", b"old")
    os.symlink("directory/object", bucket + "/link")
    os.mkdir((buckets := os.path.dirname(bucket)) + "/empty")
    run_command("chown", "-hR", USER_ID, buckets)
    require(send_s3_request("directory/object") == (200, b"old"), "the download failed")
    expected_tree = describe_tree(buckets)
    for key, options, arguments in REQUESTS:
        if (status := send_s3_request(key, *options, **arguments)[0]) != 501:
            problems.append(f"{key=} with {options} and {arguments} gave {status=}")
        send_s3_request(key, *options, **arguments, port=9001)
    write_file(UPLOAD_PATH, bytes(11 * MIB))
    for command in CLIENT_COMMANDS:
        if run_s3_client(*command, check=False).returncode == 0:
            problems.append(f"rclone {command} exited with 0")
    return problems + compare_trees("the buckets", describe_tree(buckets), expected_tree)


run_test(check_promise)
