"""The status does not say that a server "cannot be rebuilt" while its rebuild is copying without an error.

Promise: the status describes the servers correctly (O3); `rebuild_failure` is "the last error of a rebuild that keeps
failing" (proto/raft.proto).

Trigger: a returning member cannot connect to its two sources for three attempts. The partition then ends, and the
next attempt copies at 2 MB/s. With --control, there is no partition.
"""
# Properties: seconds=100
import os
import time

from harness import IS_CONTROL, MIB, Cluster, require, require_within, run_test
from harness.network import set_drop_rules


def check_status():
    cluster = Cluster("60s")
    cluster.create_volume(3, spare_count=0)
    client = cluster.connect_client()
    for index in range(60):
        require(client.publish_file(f"/file{index}", os.urandom(MIB)) == 0, "shoal_publish failed")
    *sources, member = (cluster[name] for name in cluster.list_members(1))
    member.erase_disk()
    rate_rules = [f"tcp sport {node.port} meta length > 2000 limit rate over 2 mbytes/second" for node in sources]
    partition_rules = [f"meta skgid {member.port} tcp dport {node.port}" for node in sources]
    set_drop_rules(*rate_rules, *([] if IS_CONTROL else partition_rules))
    member.start()

    def count_failures():
        return member.read_log().count("the rebuild failed")

    def get_rebuilt_bytes():
        return sum(len(content.rstrip(b"\0")) for content in member.read_segments())

    if not IS_CONTROL:
        require_within(lambda: count_failures() >= 3, 90, "three failed attempts")
        set_drop_rules(*rate_rules)
    time.sleep(10)
    failure_count = count_failures()
    first_bytes = get_rebuilt_bytes()
    time.sleep(8)
    warnings = [warning for warning in cluster.get_status()["warnings"] if "cannot be rebuilt" in warning]
    require(get_rebuilt_bytes() > first_bytes, "the rebuild has copied nothing in 8 s")
    set_drop_rules()
    require(cluster.wait_until_healthy(), "the rebuild has not ended")
    require(count_failures() == failure_count, "the last attempt has failed too")
    return warnings and f"18 s after the partition, during the attempt that succeeded, the status says: {warnings}"


run_test(check_status)
