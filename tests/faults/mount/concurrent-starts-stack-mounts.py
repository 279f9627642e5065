"""`shoal mount` refuses a mount point that is already mounted. That must also hold for commands that overlap.

Otherwise the volume stays mounted after a successful `umount`.
The first command's log file is a FIFO, whose open blocks between the check of the mount point and the mount.
With --control, the second command starts after the first has returned.
"""
# Properties: seconds=5
import os
import subprocess

from harness import (
    IS_CONTROL,
    SHOAL,
    TEST_DIRECTORY,
    LocalCluster,
    list_children,
    read_file,
    require,
    require_within,
    run_test,
)


def check_promise():
    cluster = LocalCluster(3)
    os.mkdir(path := TEST_DIRECTORY + "/mount")
    os.mkfifo(log_path := TEST_DIRECTORY + "/first.fifo")
    command = [SHOAL, "mount", "--config", cluster.client_config, path]
    first = subprocess.Popen([*command, "-o", "log_file=" + log_path])
    require_within(lambda: list_children(first.pid), 120, "the start of the first command's daemon")
    exit_codes = [] if IS_CONTROL else [subprocess.call(command)]
    os.open(log_path, os.O_RDONLY | os.O_NONBLOCK)
    exit_codes.append(first.wait())
    if IS_CONTROL:
        exit_codes.append(subprocess.call(command))
    require(0 in exit_codes, f"no command has mounted {path}: {exit_codes=}")
    mount_count = read_file("/proc/self/mounts").count(f" {path} ".encode())
    return mount_count != 1 and f"mount_count={mount_count} on one mount point: {exit_codes=}"


run_test(check_promise)
