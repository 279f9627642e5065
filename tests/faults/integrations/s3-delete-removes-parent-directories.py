"""With the documented --no-cleanup, the deletion of a key must not remove the directories above it.

Trigger: a client deletes the only file of a running job's output directory. With --control, a mount deletes it.
"""
# Properties: seconds=30
import os

from gateway import run_s3_client, serve_empty_bucket
from harness import IS_CONTROL, run_test, write_file
from harness.processes import USER_ID


def check_promise():
    bucket = serve_empty_bucket()
    for path in "/job", "/job/outbox":
        os.mkdir(bucket + path)
        os.chown(bucket + path, USER_ID, USER_ID)
    write_file(path := bucket + "/job/outbox/first", b"content")
    os.chdir(bucket + "/job/outbox")
    os.unlink(path) if IS_CONTROL else run_s3_client("deletefile", "shoal:runs/job/outbox/first")
    try:
        os.close(os.open("second", os.O_CREAT | os.O_WRONLY))
    except OSError as error:
        return f"the job's next create gave {error.strerror}; the bucket has {os.listdir(bucket)}"


run_test(check_promise)
