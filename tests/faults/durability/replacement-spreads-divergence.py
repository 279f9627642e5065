"""Flips one bit of an xattr in one follower's memory, replaces the other, healthy follower, and runs fsck.

With --rebuild that follower lags and is rebuilt instead. With --control it stays as it is.
"""
import ctypes
import glob
import json
import struct
import sys
import time

# Properties: seconds=20 timeout=170 variant=rebuild
from harness import (
    IS_CONTROL,
    BridgedCluster,
    flip_bit_in_record,
    log,
    read_file,
    require_timing,
    require_within,
    run_test,
    wait_until,
)

VALUE = b"0-acknowledged-attribute-value"
IS_REBUILD = "--rebuild" in sys.argv and not IS_CONTROL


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
    cluster = BridgedCluster(3, capacity="128MiB" if IS_REBUILD else None)  # The log retains 1/8 of it.
    client = cluster.connect_client(raises_errors=True)
    cluster.run_checked("add-servers", *cluster.start_servers(1), "--spares", 1)
    client.publish_file("/file", b"")
    client.setxattr("/file", "user.a", VALUE, len(VALUE), 0)
    time.sleep(1)
    leader, *followers = cluster.list_members()
    damaged_name, replaced_name = sorted(followers, key=get_member_id)  # A rebuild's first source has the least id.
    flip_bit_in_record(cluster[damaged_name].process.pid, client.get_inode_number("/file"), VALUE)
    if IS_REBUILD:
        cluster.stop_nodes(replaced_name)
    for index in range(30):  # A new member gets a checkpoint only once the log's prefix has been dropped.
        client.publish_file(f"/other{index}", bytes(1 << 20))
    time.sleep(4)
    if IS_REBUILD:
        cluster[replaced_name].start()
        require_within(lambda: "raft: rebuilt" in cluster[replaced_name].read_log(), 60, "the rebuild")
        require_timing(f"rebuilding from {leader}" not in cluster[replaced_name].read_log(), "the source was healthy")
        if wait_until(lambda: "Disputed:" in cluster.run_admin("status", is_quiet=True).stdout, 30):
            return (names := list_diverged_servers(cluster)) and f"a dispute took {names} out of service"
    elif not IS_CONTROL:
        cluster.run_checked("replace-server", replaced_name)
        is_replaced = lambda: replaced_name not in cluster.list_members() and cluster.wait_until_healthy(0)
        require_within(lambda: is_replaced() or list_diverged_servers(cluster), 120, "replacement or divergence")
    require_timing(get_attribute(client) == VALUE, "the damaged member has become the leader")
    log(f"leader={leader} damaged={damaged_name} replaced={None if IS_CONTROL else replaced_name}")
    log("fsck:", json.loads(cluster.run_admin("fsck", "--json", is_quiet=True).stdout)["faults"])
    time.sleep(3)
    diverged_names = list_diverged_servers(cluster)
    log(f"out of service: {diverged_names}; value={(value := get_attribute(client))}")
    if value != VALUE or leader in diverged_names:
        return f"the damaged state has become the majority: {value=} {diverged_names=}"
    require_timing(damaged_name in diverged_names, "the flipped bit did not reach the member's state")


run_test(check_promise)
