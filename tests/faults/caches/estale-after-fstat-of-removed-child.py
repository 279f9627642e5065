"""fchdir to an existing directory must succeed after an fstat of a subdirectory that another mount has removed.

--control leaves out that fstat.
"""
import os
import time

# Properties: seconds=10 timeout=175
from harness import IS_CONTROL, LocalCluster, run_test


def list_violations():
    cluster = LocalCluster(3, mount_options="allow_other")
    mount, other_mount = cluster.mount_volume(), cluster.mount_volume()
    os.makedirs(f"{other_mount}/parent/child")
    parent = os.open(f"{mount}/parent", os.O_RDONLY)
    child = os.open(f"{mount}/parent/child", os.O_RDONLY)
    os.rmdir(f"{other_mount}/parent/child")
    if not IS_CONTROL:
        os.fstat(child)
    time.sleep(5)
    try:
        os.fchdir(parent)
    except OSError as error:
        return [f"fchdir: {error.strerror}"]
    os.chdir("/")
    return []


run_test(list_violations)
