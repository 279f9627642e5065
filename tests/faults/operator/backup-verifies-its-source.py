"""The script in docs/backup.md copies `/`, and keeps a backup directory without the file `source`, as release 0.4.0
leaves it, from being overwritten by another project.
"""
# Properties: seconds=30
import os

from harness import LocalCluster, require, run_test, write_file
from harness.backup import BACKUP_DIRECTORY, run_backup


def check_promise():
    cluster = LocalCluster(3)
    root = cluster.mount_volume()
    write_file(root + "/outside", b"content")
    problems = []

    def check_run(description, project, expected_exit_code, expected_names):
        exit_code, names = run_backup(cluster, project), sorted(os.listdir(BACKUP_DIRECTORY + "/tree"))
        if (exit_code, names) != (expected_exit_code, expected_names):
            problems.append(f"{description}: {exit_code=} {names=}")

    require(run_backup(cluster, "/") == 0, "the first backup of / failed")
    write_file(root + "/second", b"content")
    os.unlink(BACKUP_DIRECTORY + "/source")
    check_run("the same project without `source`", "/", 0, ["outside", "second"])
    cluster.run_checked("project", "create", "/genomes")
    write_file(root + "/genomes/inside", b"content")
    check_run("another project", "/genomes", 1, ["outside", "second"])
    os.unlink(BACKUP_DIRECTORY + "/source")
    check_run("another project without `source`", "/genomes", 1, ["outside", "second"])
    write_file(BACKUP_DIRECTORY + "/source", b"")
    check_run("another project with an empty `source`", "/genomes", 0, ["inside"])
    return problems


run_test(check_promise)
