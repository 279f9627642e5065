"""A directory leaves a tree while `shoal rm -r` waits in the unlink of one of its files. That file must stay.

The file's inode is on a set that is paused. With --control the directory leaves before the command starts.
With --deep, the file is 70 levels below it.
"""
# Properties: seconds=10 timeout=170 variant=deep
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, LocalCluster, make_directory_on_set, require, require_within, run_shoal, run_test


def check_moved_file():
    cluster = LocalCluster(6, replacement_delay="1h")
    cluster.run_checked("rebalance", "pause")
    client = cluster.connect_client()
    set_id = cluster.locate_path("/")["inode"]["set_id"]
    tree = make_directory_on_set(cluster, client, "tree", set_id)
    parent = moved = make_directory_on_set(cluster, client, tree[1:] + "/moved", set_id)
    for _ in range(70 if "--deep" in sys.argv else 0):
        parent = make_directory_on_set(cluster, client, parent[1:] + "/d", set_id)
    other = make_directory_on_set(cluster, client, "other", 3 - set_id)
    for path in (parent + "/local", other + "/remote"):
        require(client.publish_file(path, b"content") == 0, f"shoal_publish of {path} failed")
    require(client.rename(other + "/remote", parent + "/remote", 0) == 0, "shoal_rename of the file failed")
    process_ids = [cluster.get_pid(name) for name in cluster.get_set(3 - set_id)["servers"]]

    if IS_CONTROL:
        result = client.rename(moved, "/kept", 0)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    removal = ThreadPoolExecutor(1).submit(run_shoal, "rm", "-r", "--config", cluster.client_config, "shoal:" + tree)
    if not IS_CONTROL:
        require_within(lambda: client.read_file(parent + "/local") != b"content", 60, "the other file is removed")
        time.sleep(3)  # The second unlink may need another check of the ancestors.
        result = client.rename(moved, "/kept", 0)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)
    require(result == 0, f"shoal_rename of the directory returned {result}")
    removal.result()
    content = client.read_file(f"/kept{parent.removeprefix(moved)}/remote")
    return content != b"content" and "a file was removed after its directory had left the tree"


run_test(check_moved_file)
