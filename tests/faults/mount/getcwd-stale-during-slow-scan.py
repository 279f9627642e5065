"""Another mount renames the working directory while its mount's scan of /proc is slow, as on a busy host.

getcwd must give the new path once the rename has returned. With --control, the scan is not delayed.
"""
# Properties: seconds=10
import os

from harness import IS_CONTROL, LocalCluster, run_test, wait_until
from harness.processes import delay_system_calls


def check_working_directory():
    cluster = LocalCluster(3)
    remote, local = cluster.mount_volume("remote"), cluster.add_mount("local")
    tracer = delay_system_calls(local.process_id, "getdents64", 0 if IS_CONTROL else 100, "/proc")
    os.mkdir(remote + "/old")
    os.chdir(local.path + "/old")
    os.rename(remote + "/old", remote + "/new")
    path_during_scan = os.getcwd()
    tracer.kill()
    if not wait_until(lambda: os.getcwd() == local.path + "/new", 60):
        return f"getcwd still gives {os.getcwd()} 60 s after the scan"
    return path_during_scan != local.path + "/new" and f"getcwd gave {path_during_scan} during the scan"


run_test(check_working_directory)
