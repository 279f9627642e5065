"""No command resolves ".." in a path of the volume as text. With a missing directory or a symbolic link before it,
that selects another directory than the kernel does: `shoal snapshot remove /missing/.. NAME` removed a snapshot of /.
"""
# Properties: seconds=10
import json
import os

from harness import SHOAL, TEST_DIRECTORY, LocalCluster, run_command, run_test, write_file
from harness.trees import describe_tree

# The kernel resolves the first path to nothing, and the second to /scratch.
PARENT_PATHS = "/missing/..", "/link/.."
ADMIN_COMMANDS = [
    "fsck --accept {}",
    "locate {}/genomes",
    "project create {}/new",
    "project set {} --undo-window 1h",
    "project set {}/genomes --max-files 1",
    "project usage {}/genomes",
    "project remove {}/empty",
    "snapshot create {} second",
    "snapshot list {}",
    "snapshot diff {} first first",
    "snapshot remove {} first",
]
CLIENT_COMMANDS = [
    "rm shoal:{}/genomes/file",
    "du shoal:{}/genomes",
    "find shoal:{}/genomes",
    "find shoal:{}/outside --snapshot first",
    "cp shoal:{}/genomes/file copy",
    "cp shoal:/outside shoal:{}/genomes/copy",
    "mount --project {}/genomes point",
    "mount --project {} --snapshot first point",
    "mount -o project={}/genomes point",
]


def get_state(cluster, root):
    projects = json.loads(cluster.run_checked("project", "list", "--json").stdout)["projects"]
    catalog = json.loads(cluster.run_checked("snapshot", "list", "/", "--json").stdout)
    limits = [(project["path"], project["max_files"]) for project in projects]
    return limits, [snapshot["name"] for snapshot in catalog["snapshots"]], sorted(describe_tree(root))


def check_promise():
    cluster = LocalCluster(3)
    root = cluster.mount_volume()
    for path in "/genomes", "/empty":
        cluster.run_checked("project", "create", path)
    for path in "/genomes/file", "/outside", "/scratch/target/file":
        write_file(root + path, b"content")
    os.symlink("scratch/target", root + "/link")
    cluster.run_checked("snapshot", "create", "/", "first")
    os.chdir(TEST_DIRECTORY)
    os.mkdir("point")
    expected_state, problems = get_state(cluster, root), []
    for path in PARENT_PATHS:
        for command in ADMIN_COMMANDS:
            result = cluster.run_admin(*command.format(path).split(), is_quiet=True)
            if result.returncode != 2 or 'has a ".." component' not in result.stderr:
                problems.append(f"`{command.format(path)}` exited with {result.returncode}: {result.stderr}")
        for command in CLIENT_COMMANDS:
            result = run_command(SHOAL, *command.format(path).split(), "--config", cluster.client_config, check=False)
            if result.returncode != 1:
                problems.append(f"`{command.format(path)}` exited with {result.returncode}: {result.stderr}")
    if (state := get_state(cluster, root)) != expected_state:
        problems.append(f"{state=} {expected_state=}")
    cluster.run_checked("snapshot", "list", "//genomes/./")
    cluster.run_checked("project", "create", "/..genomes..")
    return problems


run_test(check_promise)
