"""A listing through the S3 gateway must have every key, or fail.

Trigger: a job gives its directory the mode 0700, so that the gateway's user cannot read it. A client then runs
`rclone sync` from the gateway. With --unsearchable, the mode is 0744. With --control, it is 0755.
"""
# Properties: seconds=15 variant=unsearchable
import os
import sys

from gateway import mount_gateway_volume, run_s3_client, start_s3_gateway
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, require, run_test, write_file

LOCAL_DIRECTORY = TEST_DIRECTORY + "/local"


def check_promise():
    cluster = LocalCluster(3)
    gateway_mount, bucket = mount_gateway_volume(cluster), cluster.mount_volume() + "/buckets/runs"
    write_file(bucket + "/job/reads.bam", b"content")
    start_s3_gateway(gateway_mount + "/buckets")
    run_s3_client("sync", "shoal:runs", LOCAL_DIRECTORY)
    require(os.path.exists(local_path := LOCAL_DIRECTORY + "/job/reads.bam"), "the first sync is incomplete")

    os.chmod(bucket + "/job", 0o755 if IS_CONTROL else 0o744 if "--unsearchable" in sys.argv else 0o700)
    exit_code = run_s3_client("sync", "shoal:runs", LOCAL_DIRECTORY, check=False).returncode
    if not os.path.exists(local_path):
        return f"rclone sync exited with {exit_code}, and deleted the copy of a file that the volume still has"


run_test(check_promise)
