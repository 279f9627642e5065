"""A command whose path starts at the root of the volume refuses a relative path, and changes nothing.

In a directory of a mount, `shoal fsck --accept .` accepted the whole volume, and the project and snapshot commands
changed the project /. With --control, the commands are left out.
"""
# Properties: seconds=10
import json
import os

from harness import IS_CONTROL, LocalCluster, run_test

COMMANDS = [
    ("fsck", "--accept", "."),
    ("fsck", "--accept", "/genomes", "--accept", "genomes"),
    ("project", "create", "new"),
    ("project", "set", ".", "--undo-window", "1h"),
    ("project", "set", "genomes", "--max-files", "1"),
    ("project", "remove", "genomes"),
    ("snapshot", "create", ".", "second"),
    ("snapshot", "remove", ".", "first"),
    ("snapshot", "list", "."),
]


def get_state(cluster):
    projects = json.loads(cluster.run_checked("project", "list", "--json").stdout)["projects"]
    catalog = json.loads(cluster.run_checked("snapshot", "list", "/", "--json").stdout)
    return [(item["path"], item["max_files"]) for item in projects], [item["name"] for item in catalog["snapshots"]]


def check_promise():
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/genomes")
    cluster.run_checked("snapshot", "create", "/", "first")
    os.makedirs((directory := cluster.mount_volume() + "/scratch") + "/genomes")
    os.chdir(directory)
    expected_state, problems = get_state(cluster), []
    for arguments in [] if IS_CONTROL else COMMANDS:
        result = cluster.run_admin(*arguments, is_quiet=True)
        if result.returncode != 2 or "is relative" not in result.stderr:
            problems.append(f"{arguments} exited with {result.returncode}: {result.stderr}")
    if (state := get_state(cluster)) != expected_state:
        problems.append(f"{state=} {expected_state=}")
    cluster.run_checked("fsck", "--accept", "/scratch")
    return problems


run_test(check_promise)
