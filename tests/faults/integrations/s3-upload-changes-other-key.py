"""An upload through the S3 gateway must change only its own key.

Trigger: the key is a hard link of another key, as after `cp -al`. With --marker, the client creates the directory
marker `original/` instead. With --control, the key is a copy, or the marker is `other/`.
"""
# Properties: seconds=30 variant=marker
import subprocess
import sys

from gateway import run_s3_client, send_s3_request, serve_empty_bucket
from harness import IS_CONTROL, TEST_DIRECTORY, read_file, require, run_test, write_file


def check_promise():
    bucket = serve_empty_bucket()
    write_file(source_path := TEST_DIRECTORY + "/source", b"first")
    run_s3_client("copyto", source_path, "shoal:runs/original")
    if "--marker" in sys.argv:
        status = send_s3_request("other/" if IS_CONTROL else "original/", "-X", "PUT", "-H", "Content-Length: 0")[0]
        require(status in (200, 501), f"the PUT of the marker gave status={status}")
    else:
        subprocess.run(["cp", "-a" if IS_CONTROL else "-al", bucket + "/original", bucket + "/second"], check=True)
        write_file(source_path, b"second")
        run_s3_client("copyto", source_path, "shoal:runs/second")
    return (content := read_file(bucket + "/original")) != b"first" and f"the key `original` now has {content}"


run_test(check_promise)
