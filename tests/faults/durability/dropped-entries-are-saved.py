"""The administrator accepts the loss of a file that is zeroed on one member, and intact only on an absent one.

The set must continue with new inode numbers. The absent member must save the file when it returns, and the status must
warn until that copy is removed. With --replaced, a spare has replaced that member by then, so it erases its disk.
"""
# Properties: seconds=25 variant=replaced
import glob
import json
import os
import sys
import time

from harness import (
    Cluster,
    count_read_results,
    make_content,
    publish_files,
    read_file,
    remove_host_marks,
    require,
    require_timing,
    require_within,
    run_shoal,
    run_test,
    wait_until,
)
from harness.cluster import block_connections
from harness.files import erase_content

IS_REPLACED = "--replaced" in sys.argv
IS_DRAINED, IS_REVIVED = "--drained" in sys.argv, "--revived" in sys.argv  # For dropped-entries-of-former-set.
CONTENT = make_content("/dropped-file", 4096)


def find_waiting_members(cluster):
    groups = json.loads(cluster.run_admin("confirm-disks", "--json", "--only", 1).stdout or "{}").get("groups")
    return groups and len(groups[0]["members"]) == 2 and groups[0]["members"]


def has_warning(cluster):
    return any("dump-log" in warning for warning in cluster.get_status()["warnings"])


def check_saved_file(cluster, node):
    if not wait_until(lambda: has_warning(cluster), 30):
        return "the status does not report the dropped file"
    if IS_REPLACED or IS_DRAINED or IS_REVIVED:
        require_within(lambda: "erasing the data" in node.read_log(), 30, "the erasure")
    elif not cluster.wait_until_healthy():
        return "the returning member does not rejoin"
    (path,) = glob.glob(node.data_directory + "/dropped-entries/*")
    os.mkdir(output_directory := cluster.directory + "/output")
    output = run_shoal("dump-log", path, "--output-directory", output_directory).stdout
    if "dropped-file" not in output or CONTENT not in map(read_file, glob.glob(output_directory + "/*")):
        return f"dump-log lacks the file: {output}"
    if cluster.run_admin("fsck", "--repair").returncode != 0:
        return "the repair fails"
    if not any("recovery: finished" in node.read_log() for node in cluster.list_store_members()):
        return "the repair runs no recovery"
    if (counts := count_read_results(cluster, ["/first", "/new"])) != {"intact": 2}:
        return f"after the repair, the other files are {counts}"
    os.truncate(path, os.path.getsize(path) - 1)
    if run_shoal("dump-log", path, check=False).returncode != 1:
        return "dump-log accepts a truncated file"
    os.remove(path)
    return not wait_until(lambda: not has_warning(cluster), 30) and "the warning outlasts the file"


def check_confirmation():
    cluster = Cluster()
    cluster.create_volume(4, spare_count=1)
    client = cluster.connect_client()
    absent, damaged, lagging = (cluster[name] for name in cluster.list_members())
    publish_files(client, ["/first"])
    time.sleep(0.2)
    lagging.stop()
    publish_files(client, ["/dropped-file"])
    inode_number = client.get_inode_number("/dropped-file")
    cluster.stop_nodes(*cluster.nodes)
    remove_host_marks()
    erase_content(damaged, CONTENT)
    for node in cluster.nodes.values():
        if node is not absent:
            node.start()
    members = wait_until(lambda: find_waiting_members(cluster), 60)
    require(members, "confirm-disks does not list the set")
    require_timing(all(member["disk"] == "unproven" for member in members), "the store or a later frame shows the loss")
    cluster.run_checked("confirm-disks", "--accept-data-loss", "--only", "store,2")
    require(find_waiting_members(cluster) == members, "confirm-disks has changed a set without consent")
    cluster.run_checked("confirm-disks", "--accept-data-loss")
    client = cluster.connect_client("60s")
    publish_files(client, ["/new"])
    if client.get_inode_number("/new") == inode_number:
        return f"{inode_number=} is reused"
    if IS_REPLACED:
        cluster.run_checked("replace-server", absent.name)
        require_within(lambda: absent.name not in cluster.list_members(), 60, "the replacement")
        require(cluster.wait_until_healthy(), "the set is not healthy")
        block_connections((absent, node) for node in cluster.list_nodes("server"))
    if IS_DRAINED:
        cluster.run_checked("add-servers", *cluster.start_servers(3))
        cluster.run_checked("drain-set", 1)
        require_within(lambda: list(cluster.get_sets()) == [2], 60, "the removal of the set")
    if IS_REVIVED:
        damaged.erase_disk()
        damaged.start()
        arguments = ["revive-set", 1, "--accept-data-loss", "--lost", absent.name]
        require_within(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 90, "the revival")
        require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    absent.start()
    return check_saved_file(cluster, absent)


run_test(check_confirmation)
