"""A listing through a gateway must have every name of the directory, or fail. After a revival, the name of a lost file
gives EIO. A mirroring client that gets a listing without that name deletes the last copy of the file.

Trigger: set 2 is revived from a member that missed the file's creation. With --control, that member has the file.
The gateway is S3, or Samba with --samba. With --bucket, the file is beside a bucket, which must not appear missing.
With --snapshot, Samba shares a snapshot from before the revival, in which the name gives ESTALE.
"""
# Properties: seconds=60 variant=samba,bucket,snapshot
import os
import signal
import sys

from gateway import (
    SMB_CLIENT_COMMAND,
    mount_gateway_volume,
    run_s3_client,
    send_s3_request,
    start_s3_gateway,
    start_samba,
)
from harness import (
    IS_CONTROL,
    TEST_DIRECTORY,
    Cluster,
    get_call_result,
    log,
    make_directory_on_set,
    require,
    run_command,
    run_test,
    write_file,
)

MIRROR_DIRECTORY = TEST_DIRECTORY + "/mirror"
IS_SNAPSHOT = "--snapshot" in sys.argv


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    client, writer = cluster.connect_client(), cluster.mount_volume("writer")
    buckets = make_directory_on_set(cluster, client, "buckets", 1)
    bucket = make_directory_on_set(cluster, client, buckets[1:] + "/runs", 1)
    os.rename(writer + bucket, writer + (bucket := buckets + "/runs"))
    subdirectory = make_directory_on_set(cluster, client, bucket[1:] + "/subdirectory", 1)
    staging = make_directory_on_set(cluster, client, "staging", 2)
    write_file(writer + bucket + "/intact", b"intact")
    *lost_members, survivor = (cluster[name] for name in cluster.list_members(2))
    if not IS_CONTROL:
        survivor.stop(signal.SIGTERM)
    write_file(writer + staging + "/result", b"result")
    os.rename(writer + staging + "/result", writer + bucket + "/result")
    run_command("cp", "-a", writer + bucket, MIRROR_DIRECTORY)
    if IS_SNAPSHOT:
        cluster.run_checked("snapshot", "create", "/", "nightly")
    cluster.run_checked("fsck")
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")

    if IS_SNAPSHOT:
        mount = cluster.mount_volume(options="allow_other,snapshot=nightly")
    else:
        mount = mount_gateway_volume(cluster)
    require("result" in os.listdir(mount + bucket), "the mount does not list the file")
    log("stat on the mount:", get_call_result(os.stat, mount + bucket + "/result"))
    if "--samba" in sys.argv or IS_SNAPSHOT:
        start_samba(mount + bucket)
        result = run_command(*SMB_CLIENT_COMMAND, "ls", check=False)
        log(result.stdout, result.stderr)
        if result.returncode == 0 and "result" not in result.stdout:
            return "Samba's listing succeeded without a name that the mount lists"
        return None
    if "--bucket" in sys.argv:
        start_s3_gateway(mount + bucket)
        bucket_names = os.path.basename(subdirectory), "absent"
        statuses = [send_s3_request("?delimiter=%2F", bucket=name)[0] for name in bucket_names]
        return statuses not in ([200, 404], [500, 404]) and f"an intact and an absent bucket gave {statuses=}"
    start_s3_gateway(mount + buckets)
    result = run_s3_client("sync", "shoal:runs", MIRROR_DIRECTORY, check=False)
    if not os.path.exists(MIRROR_DIRECTORY + "/result"):
        return f"`rclone sync` exited with {result.returncode}, and deleted the mirror's copy of the lost file"


run_test(check_promise)
