"""Snapshots are taken while a pipeline publishes and deletes files, the cluster grows and leaders are killed. Each must
hold an unbroken range of complete files that agrees with the time of its command, and be the same after a drain.
"""
# Properties: seconds=90 cores=2
import json
import os
import signal
import threading

from harness import (
    MIB,
    LocalCluster,
    log,
    make_content,
    read_file,
    require,
    require_within,
    run_shoal,
    run_test,
    write_file,
)
from harness.trees import compare_trees, describe_tree

KEPT_FILE_COUNT = 100


def make_file_content(index):
    return make_content(str(index), MIB + 4096 if index % 20 == 0 else 4096)


class Pipeline:
    """Renames each file across directories, and then unlinks the one that is KEPT_FILE_COUNT older."""

    def __init__(self, root):
        self.root, self.published_count, self.stop_event = root, 0, threading.Event()
        os.mkdir(root + "/staging")
        os.mkdir(root + "/output")
        self.thread = threading.Thread(target=self.publish_files, daemon=True)
        self.thread.start()

    def publish_files(self):
        while not self.stop_event.wait(0.01):
            index = self.published_count
            write_file(f"{self.root}/staging/{index}", make_file_content(index))
            os.rename(f"{self.root}/staging/{index}", f"{self.root}/output/{index}")
            self.published_count += 1
            if index >= KEPT_FILE_COUNT:
                os.unlink(f"{self.root}/output/{index - KEPT_FILE_COUNT}")


def take_snapshot(cluster, pipeline, name):
    """Returns the problems and the tree."""
    min_count = pipeline.published_count
    cluster.run_checked("snapshot", "create", "/project", name)
    max_count = pipeline.published_count + 1
    view = cluster.mount_volume(options=f"project=/project,snapshot={name}")
    indexes = sorted(map(int, os.listdir(view + "/output")))
    staged_indexes = list(map(int, os.listdir(view + "/staging")))
    end = indexes[-1] + 1
    log(f"{name}: {min_count=} {end=} {max_count=} {staged_indexes=}")
    problems = []
    if indexes not in [list(range(end - count, end)) for count in (KEPT_FILE_COUNT, KEPT_FILE_COUNT + 1)]:
        problems.append(f"{name} has {indexes=}")
    if staged_indexes not in ([], [end]) or not min_count <= end <= max_count:
        problems.append(f"{name} has {end=} {staged_indexes=}, but {min_count=} {max_count=}")
    if wrong_indexes := [index for index in indexes if read_file(f"{view}/output/{index}") != make_file_content(index)]:
        problems.append(f"{name} has wrong content: {wrong_indexes=}")
    return problems, describe_tree(view)


def check_promise():
    cluster = LocalCluster(6, widening_threshold=64)
    cluster.run_checked("project", "create", "/project")
    pipeline = Pipeline(cluster.mount_volume() + "/project")
    require_within(lambda: pipeline.published_count > KEPT_FILE_COUNT + 1, 120, "the first files")
    results = {"before": take_snapshot(cluster, pipeline, "before")}
    cluster.add_servers(3)
    results["growth"] = take_snapshot(cluster, pipeline, "growth")
    leader = cluster.get_leader(cluster.locate_path("/project")["inode"]["set_id"])
    killer = threading.Timer(0.3, os.kill, (cluster.get_pid(leader), signal.SIGKILL))
    killer.start()
    results["failover"] = take_snapshot(cluster, pipeline, "failover")
    killer.join()
    run_shoal("cluster", "up", cluster.directory)
    require(cluster.wait_for_balance(120), "the rebalance did not end")
    cluster.run_checked("drain-set", cluster.locate_path("/project")["inode"]["set_id"])
    require(cluster.wait_for_balance(120), "the drain did not end")
    problems = [] if pipeline.thread.is_alive() else ["the pipeline has failed"]
    pipeline.stop_event.set()
    pipeline.thread.join()
    cluster.run_checked("fsck")
    for name, (snapshot_problems, tree) in results.items():
        view = cluster.mount_volume(options=f"project=/project,snapshot={name}")
        problems += snapshot_problems + compare_trees(f"{name} after the drain", describe_tree(view), tree)
        cluster.run_checked("snapshot", "remove", "/project", name)

    def get_history_size():
        return json.loads(cluster.run_checked("snapshot", "list", "/project", "--json").stdout)["history_bytes"]

    require_within(lambda: get_history_size() == 0, 60, "the collection of the history")
    cluster.run_checked("fsck")
    return problems


run_test(check_promise)
