"""One readable file within the volume's limits must not keep shoal-backup-project from saving the other files.

Trigger: the backup is on ext4, and a file has an extended attribute of 5,000 bytes. With --xfs, it is on XFS, and a
symbolic link has a target of 1,200 bytes. With --control, both have 100 bytes.
"""
# Properties: seconds=25 needs=loop variant=xfs
import glob
import os
import sys

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, create_disk, run_test, write_file
from harness.backup import start_backup

IS_XFS = "--xfs" in sys.argv


def check_promise():
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/genomes")
    root = cluster.mount_volume() + "/genomes"
    backup_directory = create_disk(TEST_DIRECTORY + "/disk", 400, "xfs" if IS_XFS else "ext4") + "/genomes"
    write_file(root + "/result", b"result")
    if IS_XFS:
        os.symlink("a/" * (50 if IS_CONTROL else 600), root + "/other")
    else:
        write_file(root + "/other", b"other")
        os.setxattr(root + "/other", "user.provenance", b"x" * (100 if IS_CONTROL else 5000))
    exit_codes = [start_backup(cluster, directory=backup_directory).wait(120) for _ in range(2)]
    if not glob.glob(backup_directory + "/backup-*/result"):
        return f"the runs exited with {exit_codes}, and the backup lacks the other file"


run_test(check_promise)
