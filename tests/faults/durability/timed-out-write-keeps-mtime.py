"""A write beyond the first MiB reaches its chunk's set, whose replies are dropped until the write times out.

With --control no reply is dropped.
"""
# Properties: seconds=10
import os

from harness import IS_CONTROL, MIB, BridgedCluster, format_set, get_call_result, read_file, require, run_test
from harness import write_file

INITIAL_TIME = 1000


def check_modification_time():
    cluster = BridgedCluster(6)
    writer, reader = cluster.mount_volume(config=cluster.write_client_config("4s")), cluster.mount_volume()
    for index in range(40):
        name = f"/file-{index}"
        write_file(reader + name, b"a" * 2 * MIB)
        os.utime(reader + name, (INITIAL_TIME, INITIAL_TIME))
        other_set_id = 3 - cluster.locate_path(name)["inode"]["set_id"]
        sources = format_set(map(cluster.get_ip_address, cluster.list_members(other_set_id)))
        read_file(writer + name)  # It connects to the chunk's set.
        descriptor = os.open(writer + name, os.O_WRONLY)
        if not IS_CONTROL:
            cluster.set_drop_rules(f"ip saddr {sources} ip daddr {cluster.get_ip_address('m0')} meta length > 100")
        result = get_call_result(os.pwrite, descriptor, b"b" * 4096, MIB)
        cluster.set_drop_rules()
        get_call_result(os.close, descriptor)
        has_changed = read_file(reader + name)[MIB] == ord("b")
        if has_changed and os.stat(reader + name).st_mtime == INITIAL_TIME:
            return f"pwrite gave {result}, and {name} has new content and its old modification time"
        if has_changed and result == "ETIMEDOUT":
            return None
    require(IS_CONTROL, "no write both timed out and changed its chunk")


run_test(check_modification_time)
