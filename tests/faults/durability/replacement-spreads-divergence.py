"""Flips one bit of an xattr in one follower's memory, replaces the other, healthy follower, and runs fsck.

With --control no server is replaced.
"""
import ctypes
import glob
import json
import struct
import time

# Properties: seconds=20 timeout=170
from harness import (
    IS_CONTROL,
    BridgedCluster,
    flip_bit_in_memory,
    log,
    read_file,
    require_timing,
    require_within,
    run_test,
)

VALUE = b"0-acknowledged-attribute-value"


def get_attribute(client):
    buffer = ctypes.create_string_buffer(64)
    return ctypes.string_at(buffer, client.getxattr("/file", "user.a", buffer, 64))


def get_member_id(name):
    """The host mark starts with a write count and the member id, and ends with the data directory's path."""
    marks = [read_file(path) for path in glob.glob("/dev/shm/shoal-*/*")]
    return next(
        struct.unpack_from("8xQ", mark)[0] for mark in marks if f"/{name}\0".encode() in mark
    )


def list_diverged_servers(cluster):
    return [name for name in cluster.server_names if "raft: diverged" in cluster[name].read_log()]


def check_promise():
    cluster = BridgedCluster(3)
    client = cluster.connect_client(raises_errors=True)
    cluster.run_checked("add-servers", *cluster.start_servers(1), "--spares", 1)
    client.publish_file("/file", b"")
    client.setxattr("/file", "user.a", VALUE, len(VALUE), 0)
    time.sleep(1)
    leader, *followers = cluster.list_members()
    damaged_name, replaced_name = sorted(followers, key=get_member_id)  # A rebuild's first source has the least id.
    flip_bit_in_memory(cluster[damaged_name].process.pid, VALUE)
    for index in range(30):  # A new member gets a checkpoint only once the log's prefix has been dropped.
        client.publish_file(f"/other{index}", bytes(1 << 20))
    time.sleep(4)
    if not IS_CONTROL:
        cluster.run_checked("replace-server", replaced_name)
        is_replaced = lambda: replaced_name not in cluster.list_members() and cluster.wait_until_healthy(0)
        require_within(lambda: is_replaced() or list_diverged_servers(cluster), 120, "replacement or divergence")
    require_timing(get_attribute(client) == VALUE, "the damaged member has become the leader")
    log(f"leader={leader} damaged={damaged_name} replaced={None if IS_CONTROL else replaced_name}")
    log("fsck:", json.loads(cluster.run_admin("fsck", "--json", is_quiet=True).stdout)["faults"])
    time.sleep(3)
    diverged_names = list_diverged_servers(cluster)
    log(f"out of service: {diverged_names}; value={(value := get_attribute(client))}")
    return value != VALUE or leader in diverged_names


run_test(check_promise)
