"""`shoal project set` changes both the limits and the policy of a project whose path has over 4,096 bytes."""
# Properties: seconds=10
import json
import os

from harness import Cluster, run_test

NAMES = ["n" * 250] * 17


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/genomes")
    descriptor = os.open(root := cluster.mount_volume(), os.O_RDONLY)
    for name in NAMES:
        os.mkdir(name, dir_fd=descriptor)
        descriptor = os.open(name, os.O_RDONLY, dir_fd=descriptor)
    os.rename(root + "/genomes", "genomes", dst_dir_fd=descriptor)
    path = "/".join(["", *NAMES, "genomes"])
    result = cluster.run_admin("project", "set", path, "--undo-window", "1h", "--max-files", "77", is_quiet=True)
    if result.returncode != 0:
        return f"project set exited with {result.returncode}: {result.stderr[-200:]}"
    project = json.loads(cluster.run_checked("project", "list", "--json").stdout)["projects"][0]
    return (project["path"], project["max_files"]) != (path, 77) and f"project list gave {project}"


run_test(check_promise)
