"""An upload through the S3 gateway must change only its own key.

Trigger: the volume has a symbolic link `latest` to `original`, which the gateway does not list, and a client uploads
`latest`. With --control, there is no link.
"""
# Properties: seconds=30
import os

from gateway import run_s3_client, serve_empty_bucket
from harness import IS_CONTROL, TEST_DIRECTORY, read_file, run_test, write_file


def check_promise():
    bucket = serve_empty_bucket()
    write_file(source_path := TEST_DIRECTORY + "/source", b"first")
    run_s3_client("copyto", source_path, "shoal:runs/original")
    if not IS_CONTROL:
        os.symlink("original", bucket + "/latest")
    write_file(source_path, b"second")
    exit_code = run_s3_client("copyto", source_path, "shoal:runs/latest", check=False).returncode
    if (content := read_file(bucket + "/original")) != b"first":
        return f"the upload exited with {exit_code}, and the key `original` now has {content}"


run_test(check_promise)
