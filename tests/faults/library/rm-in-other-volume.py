"""Migrates a volume with shoal cp, points client.toml to the new volume, and removes a tree on the old mount.

With --control the migration copies the subdirectory instead of the root.
"""
import os
import shutil

# Properties: seconds=10
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, log, run_shoal, run_test, write_file


def install_config(cluster, directory):
    shutil.copytree(cluster.directory + "/credentials", directory + "/credentials", dirs_exist_ok=True)
    return shutil.copy(cluster.client_config, directory)


def test_removal():
    old_cluster, new_cluster = LocalCluster(3, name="old-cluster"), LocalCluster(3, name="new-cluster")
    config = install_config(old_cluster, TEST_DIRECTORY + "/etc")
    old = old_cluster.mount_volume("old", config=config)
    new = new_cluster.mount_volume("new")
    write_file(old + "/runs/1/reads", b"migrated")
    suffix = "/runs" if IS_CONTROL else ""
    run_shoal("cp", old + suffix, new + suffix)
    write_file(new + "/runs/2/reads", b"exists only in the new volume")

    # The old mount keeps running with the settings that it read at its start.
    with open(config, "w") as file:
        file.write(
            open(new_cluster.client_config).read().replace('"credentials/', f'"{new_cluster.directory}/credentials/')
        )
    result = run_shoal("rm", "-r", old + "/runs", check=False)
    log(f"shoal rm -r old/runs: exit_code={result.returncode} {result.stdout}{result.stderr}".strip())
    log(f"old volume: {os.listdir(old)}, new volume: {os.listdir(new)}")
    if not os.path.exists(new + "/runs/2/reads"):
        return "shoal rm of a path on the old mount removed the tree of the new volume"


run_test(test_removal)
