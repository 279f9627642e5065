"""The commands of docs/projects.md, with wrong arguments too, and what programs then see through mounts."""
# Properties: seconds=20
import json
import os
import subprocess

from harness import MIB, TEST_DIRECTORY, LocalCluster, get_call_result, read_file, run_shoal, run_test, write_file

problems = []


def expect_equal(description, actual, expected):
    if actual != expected:
        problems.append(f"{description}: {actual=} {expected=}")


def list_projects(cluster, *arguments):
    return json.loads(cluster.run_checked("project", *(arguments or ["list"]), "--json").stdout)["projects"]


def check_wrong_arguments(cluster, root):
    write_file(root + "/file", b"")
    before = list_projects(cluster), sorted(os.listdir(root))
    for message, *arguments in (
        ("exists", "create", "/genomes"),
        ("exists", "create", "/file"),
        ("cannot resolve /missing", "create", "/missing/new"),
        ("Not a directory", "create", "/file/new"),
        ("cannot be nested", "create", "/genomes/new"),
        ("255", "create", "/" + "n" * 256),
        ("empty", "create", ""),
        ("--max-bytes", "create", "/new", "--max-bytes", "many"),
        ("--max-bytes", "create", "/new", "--max-bytes=-1"),
        ("--max-files", "create", "/new", "--max-files=-1"),
        ("--max-files", "set", "/genomes", "--max-files", "1.5"),
        ("is not a project", "set", "/file", "--max-files", "1"),
        ("not the root of its project", "usage", "/genomes/runs"),
        ("--by", "usage", "--by", "host"),
        ("not empty", "remove", "/genomes"),
        ("cannot resolve", "remove", "/missing"),
    ):
        result = cluster.run_admin("project", *arguments, is_quiet=True)
        if result.returncode == 0 or message not in result.stderr:
            problems.append(f"{arguments} exited with {result.returncode}: {result.stderr}")
    os.mkdir(mount_point := TEST_DIRECTORY + "/unused")
    for path in ("/file", "/missing", "/genomes/runs", ""):
        result = run_shoal("mount", "--config", cluster.client_config, "--project", path, mount_point, check=False)
        expect_equal(f"a mount of {path} succeeds", result.returncode == 0 or os.path.ismount(mount_point), False)
    expect_equal("the state after the errors", (list_projects(cluster), sorted(os.listdir(root))), before)


def check_boundary(cluster, root):
    write_file(root + "/genomes/moved", b"content")
    for function in (os.rename, os.link):
        expect_equal(function.__name__, get_call_result(function, root + "/genomes/moved", root + "/moved"), "EXDEV")
    subprocess.run(["mv", root + "/genomes/moved", root + "/moved"], check=True)
    expect_equal("the content after mv", read_file(root + "/moved"), b"content")
    write_file(root + "/tree/directory/file", b"content")
    subprocess.run(["mv", root + "/tree", root + "/genomes/runs"], check=True)
    expect_equal("the tree after mv", read_file(root + "/genomes/runs/tree/directory/file"), b"content")
    cluster.run_checked("project", "create", "/empty")
    expect_equal("rmdir of a project", get_call_result(os.rmdir, root + "/empty"), "EBUSY")
    cluster.run_checked("project", "remove", "/empty")
    expect_equal("the removed project exists", os.path.exists(root + "/empty"), False)


def check_project_mount(cluster, root, project):
    os.makedirs(project + "/runs/first/deep")
    os.makedirs(root + "/runs/first")
    write_file(root + "/genomes/runs/first/deep/file", b"content")
    expect_equal("the listing", os.listdir(project), ["runs"])
    expect_equal("the root's inode", os.stat(project).st_ino, os.stat(root + "/genomes").st_ino)
    os.chdir(project + "/runs/first/deep")
    os.rename(root + "/genomes", root + "/renamed")
    os.rename(root + "/renamed/runs/first", root + "/renamed/second")
    expect_equal("a file in the moved directory", read_file("../deep/file"), b"content")
    expect_equal("the working directory", os.getcwd(), project + "/second/deep")
    expect_equal("the paths", [item["path"] for item in list_projects(cluster)], ["/renamed"])
    os.chdir(TEST_DIRECTORY)
    os.rename(root + "/renamed", root + "/genomes")
    run_shoal("rm", "-r", project + "/runs", project + "/second")
    expect_equal("the listings after shoal rm", (os.listdir(project), os.listdir(root + "/runs")), ([], ["first"]))


def check_quota(cluster, root):
    cluster.run_checked("project", "create", "/bytes-only", "--max-bytes", "4KiB")
    write_file(root + "/bytes-only/full", bytes(4096))
    free_counts = [os.statvfs(path).f_ffree for path in (root + "/bytes-only", root)]
    # Other tests change the free space of the servers' file system.
    expect_equal(f"the similarity of {free_counts=}", free_counts[0] > free_counts[1] / 2, True)
    os.unlink(root + "/bytes-only/full")
    cluster.run_checked("project", "create", "/limited", "--max-bytes", "8MiB", "--max-files", "4")
    project = cluster.mount_volume(options="project=/limited")
    write_file(project + "/large", bytes(5 * MIB))
    write_file(project + "/small", b"x")
    os.chown(project + "/small", 1234, 5678)
    for path in (project, root + "/limited", root + "/limited/small"):
        status = os.statvfs(path)
        figures = status.f_blocks * status.f_frsize, status.f_bavail * status.f_frsize, status.f_files, status.f_ffree
        expect_equal(f"statvfs of {path}", figures, (8 * MIB, 3 * MIB - 4096, 4, 1))
    for grouping, owner_id in (("user", 1234), ("group", 5678)):
        owners = list_projects(cluster, "usage", "/limited", "--by", grouping)[0][grouping + "s"]
        actual = [(owner["id"], owner["used_bytes"], owner["used_files"]) for owner in owners]
        expect_equal(f"the usage by {grouping}", actual, [(0, 5 * MIB, 2), (owner_id, 4096, 1)])
    expect_equal("a write beyond the quota", get_call_result(write_file, project + "/next", bytes(4 * MIB)), "EDQUOT")
    expect_equal("mkdir beyond the quota", get_call_result(os.mkdir, project + "/directory"), "EDQUOT")
    os.unlink(project + "/large")
    expect_equal("a write after rm", get_call_result(write_file, project + "/next", bytes(4 * MIB)), "success")
    cluster.run_checked("project", "set", "/limited", "--max-bytes", "1MiB", "--max-files", "none")
    expect_equal("a write after lowering the quota", get_call_result(write_file, project + "/new", b"x"), "EDQUOT")
    expect_equal("mkdir without a limit of files", get_call_result(os.mkdir, project + "/directory"), "success")


def check_promise():
    cluster = LocalCluster(6)
    root = cluster.mount_volume()
    cluster.run_checked("project", "create", "/genomes")
    os.mkdir(root + "/genomes/runs")
    check_wrong_arguments(cluster, root)
    check_boundary(cluster, root)
    check_project_mount(cluster, root, cluster.mount_volume(options="project=/genomes"))
    check_quota(cluster, root)
    cluster.run_checked("fsck")
    return problems


run_test(check_promise)
