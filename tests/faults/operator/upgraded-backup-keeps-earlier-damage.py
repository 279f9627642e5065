"""The first backup after the upgrade equals its snapshot, whatever the script of release 0.4.0 has left in `tree`.

Trigger: the backup directory has no `source`, and `complete` names a snapshot although `tree` is empty, as after a
SIGTERM for that script's mount. With --links, `tree` has a hard link that the project has separated, as after its full
run. The first run of shoal-backup-project fails in rsync, and two more succeed.

With --control, `tree` is intact.
"""
# Properties: seconds=40 variant=links
import os
import shutil
import sys

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, require, run_test, write_file
from harness.backup import BACKUP_DIRECTORY, get_latest_generation, get_latest_name, run_backup, start_backup
from harness.trees import compare_trees, describe_tree

TREE_DIRECTORY = BACKUP_DIRECTORY + "/tree"


def damage_tree():
    if "--links" in sys.argv:
        os.unlink(TREE_DIRECTORY + "/private")
        os.link(TREE_DIRECTORY + "/run0/sample", TREE_DIRECTORY + "/private")
    else:
        shutil.rmtree(TREE_DIRECTORY)
        os.mkdir(TREE_DIRECTORY)


def check_promise():
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/genomes")
    root = cluster.mount_volume() + "/genomes"
    for index in range(20):
        write_file(f"{root}/run{index}/sample", b"ACGT")
    write_file(root + "/private", b"ACGT")
    os.chown(root + "/private", 2001, 2001)
    require(run_backup(cluster) == 0, "the first backup failed")
    os.unlink(BACKUP_DIRECTORY + "/source")
    os.rename(get_latest_generation(), TREE_DIRECTORY)
    os.rename(BACKUP_DIRECTORY + "/latest", BACKUP_DIRECTORY + "/complete")
    if not IS_CONTROL:
        damage_tree()

    wrapper_directory = TEST_DIRECTORY + "/wrappers"
    write_file(wrapper_directory + "/rsync", b"#!/bin/sh\nexit 1\n")
    os.chmod(wrapper_directory + "/rsync", 0o755)
    require(start_backup(cluster, wrapper_directory=wrapper_directory).wait(120) != 0, "the backup ran no rsync")
    for _ in range(2):
        require(run_backup(cluster) == 0, "a backup after the upgrade failed")
    snapshot_name = get_latest_name()
    view = cluster.mount_volume(options="project=/genomes,snapshot=" + snapshot_name)
    actual, expected = describe_tree(get_latest_generation()), describe_tree(view)
    description = f"after two runs with exit code 0, the backup has {len(actual)} of {len(expected)} paths"
    return compare_trees(description, actual, expected)


run_test(check_promise)
