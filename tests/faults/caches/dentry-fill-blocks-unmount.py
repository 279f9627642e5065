"""A process walks relative paths on set 1 while set 2, which has an ancestor of its working directory, is down.

The mount's own walk from the root, which caches a dentry, must not keep the mount busy after the last call.
With --control, set 2 stays up.
"""
# Properties: seconds=15 linux=6.6
import os
import time

from harness import IS_CONTROL, Cluster, make_directory_on_set, run_command, run_test

LEASE_EXPIRY_SECONDS = 3
WALK_SECONDS = 3


def check_unmount():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    client = cluster.connect_client()
    ancestor = make_directory_on_set(cluster, client, "ancestor", 2)
    working_directory = make_directory_on_set(cluster, client, ancestor[1:] + "/job", 1)
    name = os.path.basename(make_directory_on_set(cluster, client, working_directory[1:] + "/inputs", 1))
    root = cluster.mount_volume()
    os.chdir(root + working_directory)
    os.stat(name)
    for member in [] if IS_CONTROL else cluster.list_members(2):
        cluster[member].stop()
    time.sleep(LEASE_EXPIRY_SECONDS)
    deadline = time.monotonic() + WALK_SECONDS
    while time.monotonic() < deadline:
        os.stat(name)
    os.chdir("/")
    if (exit_code := run_command("umount", root, check=False).returncode) != 0:
        return f"umount of the unused mount exited with {exit_code}"


run_test(check_unmount)
