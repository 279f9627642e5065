"""The documented client must rename an object of any size.

Trigger: the object exceeds the client's copy_cutoff, which is 10 MiB here, 4.656 GiB by default, and 8 MiB in the AWS
CLI. With --control, it is smaller.
"""
# Properties: seconds=30
from gateway import run_s3_client, serve_empty_bucket
from harness import IS_CONTROL, MIB, TEST_DIRECTORY, run_test, write_file


def check_promise():
    serve_empty_bucket()
    write_file(source_path := TEST_DIRECTORY + "/source", b"x" * (5 if IS_CONTROL else 12) * MIB)
    run_s3_client("copyto", source_path, "shoal:runs/old")
    result = run_s3_client("moveto", "--s3-copy-cutoff=10M", "shoal:runs/old", "shoal:runs/new", check=False)
    return result.returncode != 0 and f"rclone moveto exited with {result.returncode}: {result.stderr[:120]}"


run_test(check_promise)
