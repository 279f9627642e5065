"""Another mount renames the working directory while its mount is stopped. With --control that mount runs."""
# Properties: seconds=5
import os
import signal

from harness import IS_CONTROL, LocalCluster, run_test


def test_getcwd():
    cluster = LocalCluster(3)
    remote, local = cluster.mount_volume("remote"), cluster.add_mount("local")
    os.mkdir(remote + "/old")
    os.chdir(local.path + "/old")
    if not IS_CONTROL:
        os.kill(local.process_id, signal.SIGSTOP)
    os.rename(remote + "/old", remote + "/new")
    return os.getcwd() == local.path + "/old" and "getcwd gave the old path"


run_test(test_getcwd)
