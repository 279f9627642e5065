"""The S3 gateway must report the current modification time of a file that a mount has rewritten.

Trigger: a client uploads a file, a mount rewrites it, and the client asks for its time. With --control, the first
version is written through the mount too.
"""
# Properties: seconds=15
import datetime
import json
import os

from gateway import mount_gateway_volume, run_s3_client, start_s3_gateway
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, run_test, write_file
from harness.processes import USER_ID

OLD_TIME, NEW_TIME = 1700000000, 1710000000


def write_version(path, content, modification_time):
    write_file(path, content)
    os.utime(path, (modification_time, modification_time))


def check_promise():
    cluster = LocalCluster(3)
    gateway_mount, bucket = mount_gateway_volume(cluster), cluster.mount_volume() + "/buckets/runs"
    os.makedirs(bucket)
    os.chown(bucket, USER_ID, USER_ID)
    start_s3_gateway(gateway_mount + "/buckets")
    write_version(source_path := (bucket if IS_CONTROL else TEST_DIRECTORY) + "/sheet.csv", b"old", OLD_TIME)
    run_s3_client("copy", source_path, "shoal:runs")

    write_version(bucket + "/sheet.csv", b"new", NEW_TIME)
    [entry] = json.loads(run_s3_client("lsjson", "shoal:runs").stdout)
    if (reported_time := datetime.datetime.fromisoformat(entry["ModTime"]).timestamp()) != NEW_TIME:
        return f"the gateway reports mtime={reported_time:.0f}, but the file has mtime={NEW_TIME}"


run_test(check_promise)
