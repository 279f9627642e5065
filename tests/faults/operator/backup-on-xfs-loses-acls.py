"""The latest backup has the ACLs of its snapshot after each run, and so has a restore.

Trigger: the backup's file system is XFS. With --control, it is ext4.
"""
# Properties: seconds=40 needs=loop
import os

from harness import (
    IS_CONTROL,
    TEST_DIRECTORY,
    LocalCluster,
    create_disk,
    encode_acl,
    require,
    run_shoal,
    run_test,
    write_file,
)
from harness.backup import get_latest_generation, start_backup

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
PATHS = ".", "changed", "changed/file", "unchanged"


def describe_permissions(path):
    names = [name for name in (ACCESS_ACL, DEFAULT_ACL) if name in os.listxattr(path)]
    return oct(os.stat(path).st_mode), {name: os.getxattr(path, name) for name in names}


def check_promise():
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/genomes")
    mount_point = cluster.mount_volume()
    root = mount_point + "/genomes"
    backup_directory = create_disk(TEST_DIRECTORY + "/disk", 400, "ext4" if IS_CONTROL else "xfs") + "/genomes"
    write_file(root + "/changed/file", b"content")
    os.mkdir(root + "/unchanged")
    for path in PATHS:
        for name in (ACCESS_ACL, DEFAULT_ACL) if os.path.isdir(f"{root}/{path}") else (ACCESS_ACL,):
            os.setxattr(f"{root}/{path}", name, encode_acl([1000]))

    problems = []

    def compare_permissions(step, tree):
        for path in PATHS:
            actual, expected = (describe_permissions(f"{directory}/{path}") for directory in (tree, root))
            if actual != expected:
                problems.append(f"after {step}, {path} has mode={actual[0]} and the ACLs {list(actual[1])}")

    for run_index in range(3):
        require(start_backup(cluster, directory=backup_directory).wait(120) == 0, "the backup failed")
        compare_permissions(f"run {run_index}", get_latest_generation(backup_directory))
        if run_index == 0:
            write_file(root + "/changed/new", b"new")
    cluster.run_checked("project", "create", "/restored")
    run_shoal("cp", get_latest_generation(backup_directory), mount_point + "/restored")
    compare_permissions("the restore", mount_point + "/restored")
    return problems


run_test(check_promise)
