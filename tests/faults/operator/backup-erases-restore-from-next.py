"""A run of the script of docs/backup.md is killed between its two renames, so the page says to restore from `next`.
The nightly job starts during that restore. Each file must stay in the backup or reach the project.
With --control, the run is killed one command later, so the restore reads `tree`.
"""
# Properties: seconds=50
import os
import signal
import subprocess

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, log, require, require_timing, run_shoal, run_test
from harness import wait_until, write_file
from harness.backup import BACKUP_DIRECTORY, run_backup, start_backup

PATHS = [f"run{run_index}/sample{index}" for run_index in range(20) for index in range(100)]
WRAPPER = f"""#!/bin/bash
/bin/mv "$@" || exit
[ "$*" != "{'-T next tree' if IS_CONTROL else '-T tree old'}" ] || kill -TERM $PPID
"""


def check_promise():
    for path in PATHS:
        write_file(f"{TEST_DIRECTORY}/input/{path}", path.encode())
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/genomes")
    root = cluster.mount_volume() + "/genomes/runs"
    run_shoal("cp", TEST_DIRECTORY + "/input", root)
    require(run_backup(cluster) == 0, "the first backup failed")
    write_file(TEST_DIRECTORY + "/wrappers/mv", WRAPPER.encode())
    os.chmod(TEST_DIRECTORY + "/wrappers/mv", 0o755)
    require(start_backup(cluster, wrapper_directory=TEST_DIRECTORY + "/wrappers").wait(120) != 0, "nothing was killed")
    run_shoal("rm", "-r", root)

    source = BACKUP_DIRECTORY + ("/tree" if os.path.exists(BACKUP_DIRECTORY + "/tree") else "/next") + "/runs"
    restore = subprocess.Popen([SHOAL, "cp", "--quiet", "--resume", source, root], stderr=subprocess.DEVNULL)
    # The pause stands for the hours that a real restore takes.
    wait_until(lambda: os.path.exists(root) and os.listdir(root), 30, 0.002)
    restore.send_signal(signal.SIGSTOP)
    require_timing(restore.poll() is None, "the restore ended before the backup")
    exit_code = run_backup(cluster)
    restore.send_signal(signal.SIGCONT)
    log(f"{source=}: the backup exited with {exit_code}, and the restore with {restore.wait(120)}")
    directories = [root, *(f"{BACKUP_DIRECTORY}/{name}/runs" for name in ("tree", "next", "old"))]
    if lost_paths := [path for path in PATHS if not any(os.path.exists(f"{top}/{path}") for top in directories)]:
        return f"{len(lost_paths)} of {len(PATHS)} files are neither in the backup nor in the project"


run_test(check_promise)
