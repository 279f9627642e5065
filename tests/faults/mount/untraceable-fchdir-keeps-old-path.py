"""A set gets a new leader, which does not know the mounts that use a directory. Another mount then renames its parent.
getcwd after fchdir must give the new path. The caller is outside the mount's PID namespace.
With --control it shares that namespace.
"""
# Properties: seconds=15 timeout=170
import os
import signal

from harness import IS_CONTROL, LocalCluster, run_test


def check_working_directory():
    cluster = LocalCluster(3, mount_options="allow_other")
    remote, local = cluster.mount_volume(), cluster.mount_volume(prefix=[] if IS_CONTROL else ["unshare", "-p", "-f"])
    os.makedirs(remote + "/old/child")
    directory = os.open(local + "/old/child", os.O_RDONLY)
    os.kill(cluster.get_pid(cluster.get_leader()), signal.SIGKILL)
    os.rename(remote + "/old", remote + "/new")
    os.fchdir(directory)
    expected, actual = local + "/new/child", os.getcwd()
    os.chdir("/")
    return actual != expected and f"getcwd: expected {expected}, actual {actual}"


run_test(check_working_directory)
