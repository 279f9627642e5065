"""A killed `shoal cp` must not stop the backups of its destination's project, whose other files are complete.

With --control, the copy gets SIGTERM.
"""
# Properties: seconds=45
import os
import signal
import subprocess
import time

from harness import IS_CONTROL, MIB, SHOAL, TEST_DIRECTORY, Cluster, log, require_timing, run_test, write_file
from harness.backup import BACKUP_DIRECTORY, get_latest_generation, run_backup


def check_promise():
    cluster = Cluster("60s", capacity="2GiB")
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/genomes")
    root = cluster.mount_volume() + "/genomes"
    write_file(root + "/result", b"complete\n")
    write_file(source_path := TEST_DIRECTORY + "/source", b"x" * 400 * MIB)
    copy = subprocess.Popen([SHOAL, "cp", source_path, root + "/copy"])
    while len(os.listdir(root)) == 1:
        time.sleep(0.01)
    time.sleep(0.2)
    copy.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    require_timing(copy.wait() != 0, "the copy had ended")
    time.sleep(15)
    log(os.listdir(root))
    exit_code = run_backup(cluster)
    if not os.path.exists(BACKUP_DIRECTORY + "/latest") or not os.path.exists(get_latest_generation() + "/result"):
        return f"the backup exited with {exit_code}, and has not saved the complete file"
    is_partial = sorted(os.listdir(get_latest_generation())) != sorted(os.listdir(root))
    return exit_code != is_partial and f"the backup exited with {exit_code}, and {is_partial=}"


run_test(check_promise)
