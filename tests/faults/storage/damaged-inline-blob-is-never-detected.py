"""Flips one bit of a 30-byte file in one follower's memory, and restarts that follower, which flushes its index. Then
runs fsck --scrub, and reads the file with that member as the leader. With --control the file has 330 bytes, so it
is not inline.
"""
import json
import os
import signal
import time

# Properties: seconds=20 timeout=170
from harness import IS_CONTROL, BridgedCluster, flip_bit_in_record, log, require, require_timing, run_test

VALUE = b"0-acknowledged-attribute-value"


def restart_server(cluster, name):
    cluster[name].stop(signal.SIGTERM)
    cluster[name].start()
    time.sleep(2)
    require(cluster.wait_until_healthy(90), "the cluster is not healthy")


def check_promise():
    cluster = BridgedCluster(3)
    client = cluster.connect_client(raises_errors=True)
    restart_server(cluster, cluster.list_members()[0])
    restart_server(
        cluster, damaged_name := cluster.list_members()[0]
    )  # A handover has chosen this member, so another will.
    client.publish_file("/file", VALUE + bytes(300 if IS_CONTROL else 0))
    time.sleep(1)
    flip_bit_in_record(cluster[damaged_name].process.pid, client.get_inode_number("/file"), VALUE)
    restart_server(cluster, damaged_name)
    report = json.loads(cluster.run_admin("fsck", "--scrub", "--json", is_quiet=True).stdout)
    log("fsck --scrub:", report["result"])
    if report["result"] != "clean":
        return 0
    for _ in range(20):
        if (leader := cluster.list_members()[0]) == damaged_name:
            log("content:", content := client.library.read_range(client.open_file("/file", os.O_RDONLY), len(VALUE), 0))
            return content != VALUE
        restart_server(cluster, leader)
    require_timing(False, f"{damaged_name} did not become the leader")


run_test(check_promise)
