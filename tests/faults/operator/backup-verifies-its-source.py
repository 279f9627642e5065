"""shoal-backup-project copies `/`, and refuses another project until the file `source` is removed or empty. The earlier
generations stay.
"""
# Properties: seconds=30
import os

from harness import LocalCluster, require, run_test, write_file
from harness.backup import BACKUP_DIRECTORY, get_latest_generation, run_backup


def check_promise():
    cluster = LocalCluster(3)
    root = cluster.mount_volume()
    write_file(root + "/outside", b"content")
    problems = []

    def check_run(description, project, expected_exit_code, expected_names):
        exit_code, names = run_backup(cluster, project), sorted(os.listdir(get_latest_generation()))
        if (exit_code, names) != (expected_exit_code, expected_names):
            problems.append(f"{description}: {exit_code=} {names=}")

    require(run_backup(cluster, "/") == 0, "the first backup of / failed")
    write_file(root + "/second", b"content")
    os.unlink(BACKUP_DIRECTORY + "/source")
    check_run("the same project without `source`", "/", 0, ["outside", "second"])
    cluster.run_checked("project", "create", "/genomes")
    write_file(root + "/genomes/inside", b"content")
    check_run("another project", "/genomes", 1, ["outside", "second"])
    earlier_generation = get_latest_generation()
    write_file(BACKUP_DIRECTORY + "/source", b"")
    check_run("another project with an empty `source`", "/genomes", 0, ["inside"])
    os.unlink(BACKUP_DIRECTORY + "/source")
    check_run("another project without `source`", "/", 0, ["outside", "second"])
    if (names := sorted(os.listdir(earlier_generation))) != ["outside", "second"]:
        problems.append(f"the earlier generation has {names=}")
    return problems


run_test(check_promise)
