"""While its mount is dead, the S3 gateway must not report that an existing key is absent.

Trigger: the mount process is killed before the request. With --control, it keeps running.
"""
# Properties: seconds=30
import os

from gateway import mount_gateway_volume, send_s3_request, start_s3_gateway
from harness import IS_CONTROL, LocalCluster, require, run_test, write_file
from harness.processes import USER_ID


def check_promise():
    cluster = LocalCluster(3)
    gateway_mount, bucket = mount_gateway_volume(cluster), cluster.mount_volume() + "/buckets/runs"
    os.makedirs(bucket)
    os.chown(bucket, USER_ID, USER_ID)
    start_s3_gateway(gateway_mount + "/buckets")
    write_file(bucket + "/done", b"content")
    require(send_s3_request("done", "-I")[0] == 200, "the first HEAD failed")
    if not IS_CONTROL:
        (process := cluster.get_mount(gateway_mount).process).kill()
        process.wait()
    return send_s3_request("done", "-I")[0] == 404 and "HEAD of an existing key gave status=404"


run_test(check_promise)
