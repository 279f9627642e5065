"""The mark of a sparse file adds none of its holes to the usage of its project.

With --control, the survivor misses no write.
"""
# Properties: seconds=40
import json
import os
import signal

from harness import IS_CONTROL, MIB, Cluster, make_directory_on_set, publish_files, require, run_test

BLOCK_COUNT, BLOCK_SIZE, STRIDE = 400, 4096, 64 * MIB


def get_used_bytes(cluster):
    output = cluster.run_checked("project", "list", "--json").stdout
    return json.loads(output)["projects"][0]["used_bytes"]


def check_promise():
    cluster = Cluster("30s")
    cluster.create_volume(6)
    cluster.run_checked("project", "create", "/project", "--max-bytes", "1GiB")
    client = cluster.connect_client(raises_errors=True)
    file = client.open_file("/project/sparse", os.O_CREAT | os.O_WRONLY)
    for index in range(BLOCK_COUNT):
        client.library.write_range(file, b"a" * BLOCK_SIZE, index * STRIDE)
    set_id = 3 - cluster.locate_path("/project/sparse")["inode"]["set_id"]
    client.library.close(file)
    # The survivor's last command is then later than the file's last write.
    publish_files(client, [make_directory_on_set(cluster, client, "directory", set_id) + "/file"])
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(set_id))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    if not IS_CONTROL:
        client.write_file("/project/sparse", b"b" * BLOCK_SIZE, STRIDE)
    client.disconnect()
    used_bytes = get_used_bytes(cluster)
    cluster.revive_set(set_id, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    cluster.run_admin("fsck", "--accept", "/")
    later_bytes = get_used_bytes(cluster)
    result = cluster.connect_client().publish_file("/project/other", b"content")
    if result != 0 or later_bytes > used_bytes + MIB:
        return f"the usage rose from {used_bytes} to {later_bytes} bytes, and a publish of 7 bytes gives {result}"


run_test(check_promise)
