"""After SIGTERM, a mount that exits with 0 must have left the mount table, also if its path has changed.

Trigger: the local directory above the mount point is renamed. With --control, it keeps its name.
"""
# Properties: seconds=10
import os

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, read_file, require, run_test


def check_promise():
    cluster = LocalCluster(3)
    os.mkdir(TEST_DIRECTORY + "/job")
    mount = cluster.add_mount("job/data")
    os.listdir(path := mount.path)
    if not IS_CONTROL:
        os.rename(TEST_DIRECTORY + "/job", TEST_DIRECTORY + "/finished-job")
        path = TEST_DIRECTORY + "/finished-job/data"
    mount.process.terminate()
    exit_code = mount.process.wait(40)
    require(exit_code == 0, f"the mount has {exit_code=}")
    is_mounted = f" {path} ".encode() in read_file("/proc/self/mounts")
    return is_mounted and f"the process has exited with 0, but {path} is still mounted"


run_test(check_promise)
