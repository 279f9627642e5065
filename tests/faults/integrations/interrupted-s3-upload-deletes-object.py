"""An S3 upload that is interrupted must leave the key's earlier object, as S3 does.

Trigger: a client that overwrites a key is killed once the gateway has part of the new content. With --control, the
client uploads to another key.
"""
# Properties: seconds=15
import os
import pathlib
import shutil
import subprocess

from gateway import NGINX_DIRECTORY, S3_CLIENT_COMMAND, mount_gateway_volume, start_s3_gateway
from harness import IS_CONTROL, MIB, LocalCluster, make_content, read_file, require_within, run_test, write_file
from harness.processes import USER_ID


def has_partial_upload(bucket):
    if shutil.disk_usage(NGINX_DIRECTORY).used >= MIB:
        return True
    try:
        return any(path.stat().st_size >= MIB for path in pathlib.Path(bucket).iterdir())
    except FileNotFoundError:
        return True


def check_promise():
    cluster = LocalCluster(3)
    gateway_mount, bucket = mount_gateway_volume(cluster), cluster.mount_volume() + "/buckets/runs"
    write_file(path := bucket + "/reads.bam", old_content := b"old content")
    for owned_path in bucket, path:
        os.chown(owned_path, USER_ID, USER_ID)
    start_s3_gateway(gateway_mount + "/buckets")

    key = "shoal:runs/other.bam" if IS_CONTROL else "shoal:runs/reads.bam"
    client = subprocess.Popen([*S3_CLIENT_COMMAND, "rcat", f"--size={48 * MIB}", key], stdin=subprocess.PIPE)
    client.stdin.write(make_content("new", 24 * MIB))
    require_within(lambda: has_partial_upload(bucket), 120, "the partial upload is visible")
    client.kill()
    require_within(lambda: not has_partial_upload(bucket), 120, "the partial upload is removed")
    if not os.path.exists(path) or read_file(path) != old_content:
        return "the interrupted upload destroyed the earlier object"


run_test(check_promise)
