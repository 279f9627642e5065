"""shoal-backup-project succeeds for a project in which a user has created a path of over 4,096 bytes.

Promise: the latest generation equals the snapshot.

Trigger: 20 nested directories with names of 250 bytes. With --control, there are 10.
"""
# Properties: seconds=40
import os

from harness import IS_CONTROL, Cluster, require, run_command, run_shoal, run_test, write_file
from harness.backup import get_latest_generation, run_backup


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/genomes")
    root = cluster.mount_volume() + "/genomes"
    require(run_backup(cluster) == 0, "the first backup failed")
    write_file(root + "/result", b"content")
    descriptor = os.open(root, os.O_RDONLY)
    for _ in range(10 if IS_CONTROL else 20):
        os.mkdir("d" * 250, dir_fd=descriptor)
        descriptor = os.open("d" * 250, os.O_RDONLY, dir_fd=descriptor)
    with open(os.open("deep", os.O_CREAT | os.O_WRONLY, dir_fd=descriptor), "wb") as file:
        file.write(b"deep content")
    problems = []

    def check_backup(step, expected_content):
        exit_code = run_backup(cluster)
        content = run_command("find", get_latest_generation(), "-type", "f", "-printf", "%f=%s\\n").stdout.split()
        if exit_code != 0 or sorted(content) != expected_content:
            problems.append(f"the backup {step} gave {exit_code=} and {content=}")

    check_backup("after the creation", ["deep=12", "result=7"])
    write_file(root + "/result", b"new")
    check_backup("after another change", ["deep=12", "result=3"])
    run_shoal("rm", "-r", root + "/" + "d" * 250)
    check_backup("after the removal", ["result=3"])
    return problems


run_test(check_promise)
