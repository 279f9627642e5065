"""A mount below a directory whose dentry is cached must follow each rename, and the old name must give ENOENT.

Rounds alternate between a rename on this mount and on another. With --control, no walk precedes the rename.
"""
# Properties: seconds=15
import os
import subprocess

from harness import IS_CONTROL, LocalCluster, run_test, write_file

ROUND_COUNT = 20
WALK_COUNT = 200


def check_renames():
    cluster = LocalCluster(3)
    remote, local = cluster.mount_volume(), cluster.mount_volume()
    names = [f"/parent{index // 2 % 2}/{index}" for index in range(ROUND_COUNT + 1)]
    os.makedirs(local + names[0] + "/scratch")
    os.makedirs(local + "/parent1")
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", local + names[0] + "/scratch"], check=True)
    write_file(local + names[0] + "/scratch/file", b"")
    for index, (old_name, new_name) in enumerate(zip(names, names[1:])):
        for _ in range(0 if IS_CONTROL else WALK_COUNT):
            os.stat(local + old_name + "/scratch/file")
        root = local if index % 3 == 0 else remote
        os.rename(root + old_name, root + new_name)
        try:
            os.stat(local + old_name)
            return f"stat found the old name in round {index}"
        except FileNotFoundError:
            pass
        if not os.path.exists(local + new_name + "/scratch/file"):
            return f"the mount was detached in round {index}"


run_test(check_renames)
