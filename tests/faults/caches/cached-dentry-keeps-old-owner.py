"""The new owner of a directory whose dentry is cached must be able to change its mode once a remote chown has returned.

The kernel checks the owner without a GETATTR of that directory. With --control, no walk precedes the chown.
"""
# Properties: seconds=10
import os
import time

from harness import IS_CONTROL, LocalCluster, run_test

ROUND_COUNT = 10
WALK_SECONDS = 0.5
NEW_UID = 1234


def check_new_owner():
    cluster = LocalCluster(3)
    remote, local = cluster.mount_volume(), cluster.mount_volume(options="allow_other")
    names = [str(index) for index in range(ROUND_COUNT)]
    for name in names:
        os.makedirs(f"{remote}/parent/{name}")
    parent = os.open(local + "/parent", os.O_PATH)
    for name in names:
        deadline = time.monotonic() + WALK_SECONDS
        while not IS_CONTROL and time.monotonic() < deadline:
            os.stat(name, dir_fd=parent)
        os.chown(f"{remote}/parent/{name}", NEW_UID, -1)
        os.seteuid(NEW_UID)
        try:
            os.chmod(name, 0o700, dir_fd=parent)
        except PermissionError:
            return f"the new owner's chmod gave EPERM in round {name}"
        finally:
            os.seteuid(0)


run_test(check_new_owner)
