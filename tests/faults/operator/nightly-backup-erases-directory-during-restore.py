"""A removed directory is restored into its project as docs/backup.md says, and the nightly job starts meanwhile. Each
file must stay in the backup and reach the project. With --control, the job starts after the restore.
"""
# Properties: seconds=50
import os
import signal
import subprocess

from harness import (
    IS_CONTROL,
    SHOAL,
    TEST_DIRECTORY,
    LocalCluster,
    log,
    make_content,
    read_file,
    require,
    require_timing,
    run_shoal,
    run_test,
    wait_until,
    write_file,
)
from harness.backup import get_latest_generation, run_backup

PATHS = [f"run{run_index}/sample{index}" for run_index in range(40) for index in range(100)]


def list_intact_paths(root):
    existing_paths = (path for path in PATHS if os.path.exists(f"{root}/{path}"))
    return {path for path in existing_paths if read_file(f"{root}/{path}") == make_content(path, 2000)}


def check_promise():
    for path in PATHS:
        write_file(f"{TEST_DIRECTORY}/input/{path}", make_content(path, 2000))
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/genomes")
    root = cluster.mount_volume() + "/genomes/runs"
    run_shoal("cp", TEST_DIRECTORY + "/input", root)
    require(run_backup(cluster) == 0, "the first backup failed")
    tree = get_latest_generation() + "/runs"
    require(len(list_intact_paths(tree)) == len(PATHS), "the first backup is incomplete")
    run_shoal("rm", "-r", root)

    restore = subprocess.Popen([SHOAL, "cp", "--quiet", "--resume", tree, root], stderr=subprocess.DEVNULL)
    if IS_CONTROL:
        restore.wait(120)
    else:
        # The pause stands for the hours that a real restore takes.
        wait_until(lambda: os.path.exists(root) and os.listdir(root), 30, 0.002)
        restore.send_signal(signal.SIGSTOP)
        require_timing(restore.poll() is None, "the restore ended before the backup")
    exit_code = run_backup(cluster)
    restore.send_signal(signal.SIGCONT)
    log(f"the backup exited with {exit_code}, and the restore with {restore.wait(120)}")
    cluster.run_admin("snapshot", "list", "/genomes")
    if lost_paths := set(PATHS) - (list_intact_paths(root) & list_intact_paths(tree)):
        return (
            f"{len(lost_paths)} of {len(PATHS)} files are missing in the backup or in the project; "
            f"the backup exited with {exit_code}, and the restore with {restore.returncode}"
        )


run_test(check_promise)
