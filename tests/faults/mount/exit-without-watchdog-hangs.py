"""A mount whose watchdog cannot be started again must unmount, and exit with an error.

With --control the mount gets SIGTERM, and its watchdog keeps running.
"""
# Properties: seconds=10 timeout=170
import os
import shutil
import signal

from harness import (
    IS_CONTROL,
    TEST_DIRECTORY,
    LocalCluster,
    list_children,
    read_file,
    run_command,
    run_test,
    wait_until,
    write_file,
)
from harness.processes import SHOAL


def abort_connection(device):
    """SIGKILL does not end a process that waits for the reply to DESTROY."""
    run_command("mount", "--mkdir", "-t", "fusectl", "none", "connections")
    with open(f"connections/{os.major(device) << 20 | os.minor(device)}/abort", "w") as file:
        file.write("1")


def check_exit():
    cluster = LocalCluster(3)
    executable = shutil.copy(SHOAL, TEST_DIRECTORY + "/executable")
    run_command("mount", "--bind", executable, SHOAL)
    mount = cluster.add_mount()
    write_file(mount.path + "/file", b"content")
    device = os.stat(mount.path).st_dev
    if IS_CONTROL:
        mount.process.terminate()
    else:
        os.chmod(executable, 0o644)
        for process_id in list_children(mount.process_id):
            os.kill(process_id, signal.SIGKILL)
    if not wait_until(lambda: mount.process.poll() is not None, 60):
        abort_connection(device)
        return f"the mount has not exited after 60 s: {mount.read_log()}"
    if f" {mount.path} ".encode() in read_file("/proc/self/mounts"):
        return "the mount has exited without an unmount"
    return (mount.process.returncode == 0) != IS_CONTROL and f"the mount exited with {mount.process.returncode}"


run_test(check_exit)
