"""An accepted file has no data where SEEK_DATA reports a hole, also if the store has failed over during the recovery.

Promise: F7, E1.

Trigger: a revival from a member that missed the writes into a preallocated file. The configuration leader is killed
after the scan has marked the file and has saved a checkpoint. A slow link stands in for a large volume.
"""
# Properties: seconds=60
import concurrent.futures
import re
import signal

from harness import (IS_CONTROL, MIB, Cluster, log, make_directory_on_set, read_file, require, require_timing,
                     require_within, run_command, run_shoal, run_test)
from harness.network import format_set
from harness.set_link import Link

FILE_SIZE = 16 * MIB
NAME_COUNT = 12000


def get_scanned_record_count(cluster):
    progress = re.search(r"marking files.* record_count=(\d+)", cluster.run_admin("status", is_quiet=True).stdout)
    return int(progress[1]) if progress else 0


def check_copies():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    client = cluster.connect_client(raises_errors=True)
    path = make_directory_on_set(cluster, client, "outputs", 2) + "/aligned.bam"
    client.publish_file(path, b"oooo")
    client.truncate(path, FILE_SIZE)
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda index: client.publish_file(f"/{index:0240}"), range(NAME_COUNT)))
    *lost_members, survivor = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    client.write_file(path, b"n" * (FILE_SIZE - MIB), MIB)
    client.disconnect()

    store_nodes = cluster.list_store_members()
    link = Link([node.address for node in cluster.list_nodes("server")], format_set(node.port for node in store_nodes))
    link.bytes_per_second = MIB // 4
    cluster.stop_nodes(*(node.name for node in store_nodes))  # Their new connections use the link.
    for node in store_nodes:
        node.start()
    cluster.revive_set(2, survivor, lost_members)
    # The scan reads the inodes and the chunks before the names.
    require_within(lambda: get_scanned_record_count(cluster) > NAME_COUNT * 1.5, 120, "the scan of the names")
    if not IS_CONTROL:
        leader = next(node for node in store_nodes if node.address == cluster.get_status()["config_store"]["leader"])
        leader.stop()
        require_timing("finished phase MARKING_FILES" not in leader.read_log(), "the scan has ended")
        leader.start()
    link.bytes_per_second = 100 * MIB
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    require(f"path: {path}\n" in cluster.run_admin("fsck").stdout, f"{path} is not suspect")
    cluster.run_checked("fsck", "--accept", path)
    log(cluster.run_checked("fsck").stdout.splitlines()[-1])

    source = cluster.mount_volume() + path
    content = read_file(source)
    run_command("cp", source, "cp.out")
    run_shoal("cp", source, "shoal-cp.out")
    return [
        f"{name} has {copy.count(b'n')} of the {content.count(b'n')} new bytes that read returns"
        for name in ("cp.out", "shoal-cp.out")
        if (copy := read_file(name)) != content
    ]


run_test(check_copies)
