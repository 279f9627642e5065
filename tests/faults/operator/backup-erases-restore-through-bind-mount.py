"""A removed directory is restored through a bind mount of the backup directory, as in a container, and the nightly job
starts meanwhile. Each file must stay in the backup and reach the project.
With --container, the job has a PID namespace of its own. With --other-program, it has too, and `cp` restores.
With --control, the restore uses the backup directory's own path.
"""
# Properties: seconds=50 variant=container,other-program
import os
import signal
import subprocess
import sys

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, log, require, require_timing, run_command
from harness import run_shoal, run_test, wait_until, write_file
from harness.backup import BACKUP_DIRECTORY, get_latest_generation, run_backup, start_backup

PATHS = [f"run{run_index}/sample{index}" for run_index in range(20) for index in range(100)]


def check_promise():
    for path in PATHS:
        write_file(f"{TEST_DIRECTORY}/input/{path}", path.encode())
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/genomes")
    root = cluster.mount_volume() + "/genomes/runs"
    run_shoal("cp", TEST_DIRECTORY + "/input", root)
    require(run_backup(cluster) == 0, "the first backup failed")
    tree = get_latest_generation() + "/runs"
    run_shoal("rm", "-r", root)

    os.mkdir(bind_path := TEST_DIRECTORY + "/container")
    run_command("mount", "--bind", "-o", "ro", BACKUP_DIRECTORY, bind_path)
    source = tree if IS_CONTROL else tree.replace(BACKUP_DIRECTORY, bind_path)
    command = ["cp", "--archive"] if "--other-program" in sys.argv else [SHOAL, "cp", "--quiet", "--resume"]
    restore = subprocess.Popen([*command, source, root], stderr=subprocess.DEVNULL)
    # The pause stands for the hours that a real restore takes.
    wait_until(lambda: os.path.exists(root) and os.listdir(root), 30, 0.002)
    restore.send_signal(signal.SIGSTOP)
    require_timing(restore.poll() is None, "the restore ended before the backup")
    is_in_container = not IS_CONTROL and ("--container" in sys.argv or "--other-program" in sys.argv)
    prefix = ["unshare", "--pid", "--fork", "--mount-proc"] if is_in_container else []
    exit_code = start_backup(cluster, prefix=prefix).wait(120)
    restore.send_signal(signal.SIGCONT)
    log(f"the backup exited with {exit_code}, and the restore with {restore.wait(120)}")
    if lost_paths := [path for path in PATHS if not all(os.path.exists(f"{top}/{path}") for top in (root, tree))]:
        return f"{len(lost_paths)} of {len(PATHS)} files are missing in the backup or in the project"


run_test(check_promise)
