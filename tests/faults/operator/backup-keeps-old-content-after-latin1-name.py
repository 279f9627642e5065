"""A file's name ends with a Latin-1 letter, and shoal-backup-project runs in a UTF-8 locale. The next file of
the diff is replaced by one of the same size and modification time. The backup must equal the project after each run.
With --control, the name ends with an ASCII letter. With --link, a hard link is replaced by a private copy instead.
"""
# Properties: seconds=60 variant=link
import os
import sys

from harness import IS_CONTROL, LocalCluster, require, run_test, write_file
from harness.backup import get_latest_generation, run_backup
from harness.trees import compare_trees, describe_tree

NAME = "a-cafe" if IS_CONTROL else os.fsdecode("a-café".encode("latin-1"))
DIRECTORY_COUNT = 40


def publish_file(path, content):
    write_file(path + ".tmp", content)
    os.utime(path + ".tmp", (1e9, 1e9))
    os.rename(path + ".tmp", path)


def check_promise():
    os.environ["LC_ALL"] = "C.UTF-8"
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/genomes")
    root = cluster.mount_volume() + "/genomes"
    # The lines of the diff have no order, so each directory has another name for its result.
    paths = [f"{root}/run{index}/result{index}" for index in range(DIRECTORY_COUNT)]
    for path in paths:
        publish_file(path, b"version 1")
        if "--link" in sys.argv:
            os.link(path, path + ".public")
    require(run_backup(cluster) == 0, "the backup failed")
    for path in paths:
        write_file(f"{os.path.dirname(path)}/{NAME}", b"notes")
        publish_file(path, b"version 1" if "--link" in sys.argv else b"version 2")
        if "--link" in sys.argv:
            os.chown(path, 2001, 2001)
            os.chmod(path, 0o600)
    problems = []
    for description in "the second backup", "the third backup":
        require(run_backup(cluster) == 0, "the backup failed")
        problems += compare_trees(description, describe_tree(get_latest_generation()), describe_tree(root))
    return ascii(problems) if problems else None


run_test(check_promise)
