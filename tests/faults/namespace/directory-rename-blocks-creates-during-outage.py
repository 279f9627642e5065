"""Directories are renamed within their parent while the parent's set fails. Creates in those directories, which are on
another set, must continue. With --control, no directory is renamed.
"""
# Properties: seconds=40
import os
import time

from harness import (IS_CONTROL, Cluster, get_call_result, make_directory_on_set, require, run_test, start_thread,
                     wait_until)

DIRECTORY_COUNT = 24
TIMEOUT_SECONDS = 20


def check_promise():
    cluster = Cluster("120s")
    cluster.create_volume(9)
    client = cluster.connect_client()
    root_set_id = cluster.locate_path("/")["inode"]["set_id"]
    failed_set_id, job_set_id = {1, 2, 3} - {root_set_id}
    parent = make_directory_on_set(cluster, client, "runs", failed_set_id)
    paths = [make_directory_on_set(cluster, client, f"{parent[1:]}/job{index}-", job_set_id)
             for index in range(DIRECTORY_COUNT)]
    mount_point = cluster.mount_volume()
    descriptors = [os.open(mount_point + path, os.O_RDONLY) for path in paths]
    members = cluster.list_members(failed_set_id)
    clients = [cluster.connect_client() for _ in paths]
    for renamer, path in zip(clients, paths):
        require(renamer.stat_path(path)[0] == 0, f"shoal_stat of {path} failed")
    time.sleep(3)
    if not IS_CONTROL:
        for renamer, path in zip(clients, paths):
            start_thread(renamer.rename, path, path + ".done", 0)
            time.sleep(0.001)
    cluster.stop_nodes(*members)
    time.sleep(6)

    results = {}

    def create_file(descriptor):
        results[descriptor] = get_call_result(lambda: os.open("output", os.O_CREAT | os.O_WRONLY, dir_fd=descriptor))

    for descriptor in descriptors:
        start_thread(create_file, descriptor)
    wait_until(lambda: len(results) == DIRECTORY_COUNT, TIMEOUT_SECONDS)
    blocked_count = DIRECTORY_COUNT - len(results)
    for name in members:
        cluster[name].start()
    require(wait_until(lambda: len(results) == DIRECTORY_COUNT, 60), "the creates did not end after the outage")
    require(set(results.values()) == {"success"}, f"the creates gave {results}")
    if blocked_count:
        return f"{blocked_count} of {DIRECTORY_COUNT} creates on set {job_set_id} waited for set {failed_set_id}"


run_test(check_promise)
