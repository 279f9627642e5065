"""A backup is killed once it has renamed its generation, before `latest` names that. The next run starts
during a restore from that generation, which must complete. With --control, the run is killed one rename later.
"""
# Properties: seconds=50
import glob
import os
import signal
import subprocess

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, log, require, require_timing, run_shoal, run_test
from harness import wait_until, write_file
from harness.backup import BACKUP_DIRECTORY, run_backup, start_backup

PATHS = [f"run{run_index}/sample{index}" for run_index in range(20) for index in range(100)]
WRAPPER = f"""#!/bin/bash
/bin/mv "$@" || exit
[[ $* != "{'latest.new' if IS_CONTROL else '-T incomplete'} "* ]] || kill -TERM $PPID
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

    source = max(glob.glob(BACKUP_DIRECTORY + "/backup-*"), key=os.path.getctime) + "/runs"
    restore = subprocess.Popen([SHOAL, "cp", "--quiet", "--resume", source, root], stderr=subprocess.DEVNULL)
    # The pause stands for the hours that a real restore takes.
    wait_until(lambda: os.path.exists(root) and os.listdir(root), 30, 0.002)
    restore.send_signal(signal.SIGSTOP)
    require_timing(restore.poll() is None, "the restore ended before the backup")
    exit_code = run_backup(cluster)
    restore.send_signal(signal.SIGCONT)
    log(f"{source=}: the backup exited with {exit_code}, and the restore with {restore.wait(120)}")
    for directory in root, source:
        if lost_paths := [path for path in PATHS if not os.path.exists(f"{directory}/{path}")]:
            return f"{directory} lacks {len(lost_paths)} of {len(PATHS)} files"


run_test(check_promise)
