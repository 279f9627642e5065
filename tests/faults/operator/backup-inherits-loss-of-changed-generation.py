"""A file is removed from the newest generation, and another is overwritten. The next generation must still equal the
project. With --control, the generation stays unchanged.
"""
# Properties: seconds=20
import os

from harness import IS_CONTROL, LocalCluster, require, run_test, write_file
from harness.backup import get_latest_generation, run_backup
from harness.trees import compare_trees, describe_tree


def check_promise():
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/genomes")
    project = cluster.mount_volume() + "/genomes"
    for name in ("removed", "overwritten", "unchanged"):
        write_file(f"{project}/run/{name}", name.encode())
    require(run_backup(cluster) == 0, "the first backup failed")
    first_generation = get_latest_generation()
    if not IS_CONTROL:
        os.unlink(first_generation + "/run/removed")
        write_file(first_generation + "/run/overwritten", b"other bytes")
    require(run_backup(cluster) == 0, "the second backup failed")
    return compare_trees("the second generation", describe_tree(get_latest_generation()), describe_tree(project))


run_test(check_promise)
