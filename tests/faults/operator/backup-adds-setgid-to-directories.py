"""An incremental backup keeps the modes of unchanged directories.

Promise: the latest generation equals the snapshot, and restores with its modes (U10).

Trigger: the backup directory has the setgid bit. With --control, it does not.
"""
# Properties: seconds=40
import os

from harness import IS_CONTROL, Cluster, require, run_test, write_file
from harness.backup import BACKUP_DIRECTORY, get_latest_generation, run_backup


def get_permissions(path):
    return oct(os.stat(path).st_mode), [name for name in os.listxattr(path) if "posix_acl" in name]


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/genomes")
    root = cluster.mount_volume() + "/genomes"
    write_file(root + "/run/result", b"content")
    os.mkdir(BACKUP_DIRECTORY)
    if not IS_CONTROL:
        os.chmod(BACKUP_DIRECTORY, 0o2755)
    problems = []
    for run_index in range(3):
        require(run_backup(cluster) == 0, "the backup failed")
        expected, actual = get_permissions(root + "/run"), get_permissions(get_latest_generation() + "/run")
        if actual != expected:
            problems.append(f"after {run_index=}, the directory has {actual=} instead of {expected=}")
    return problems


run_test(check_promise)
