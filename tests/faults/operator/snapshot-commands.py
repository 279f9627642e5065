"""The commands of docs/snapshots.md, with wrong arguments too, and what programs see through a snapshot's mount."""
# Properties: seconds=90
import json
import os
import shutil
import subprocess
import time

from harness import (
    MIB,
    TEST_DIRECTORY,
    LocalCluster,
    become_user,
    encode_acl,
    get_call_result,
    read_file,
    require_within,
    run_shoal,
    run_test,
    write_file,
)
from harness.trees import compare_trees, describe_tree

WIDE_FILE_COUNT = 300
SPARSE_OFFSET = 5 * MIB
EPOCH_SECONDS = 10

problems = []


def expect_equal(description, actual, expected):
    if actual != expected:
        problems.append(f"{description}: {actual=} {expected=}")


def list_snapshots(cluster, path="/genomes"):
    return json.loads(cluster.run_checked("snapshot", "list", path, "--json").stdout)


def run_client_command(cluster, command, *arguments):
    return run_shoal(command, "--config", cluster.client_config, *arguments, check=False)


def create_tree(root):
    os.makedirs(root + "/run7/wide")
    for index in range(WIDE_FILE_COUNT):
        write_file(f"{root}/run7/wide/{index}", os.urandom(index))
    write_file(root + "/run7/large", os.urandom(3 * MIB + 5))
    write_file(root + "/run7/secret", b"secret")
    os.chmod(root + "/run7/secret", 0o600)
    with open(root + "/run7/sparse", "wb") as file:
        file.seek(SPARSE_OFFSET)
        file.write(b"end")
    os.link(root + "/run7/large", root + "/run7/link")
    os.symlink("large", root + "/run7/symlink")
    os.mkfifo(root + "/run7/fifo")
    os.setxattr(root + "/run7/large", "user.origin", b"sequencer")
    os.setxattr(root + "/run7/sparse", "system.posix_acl_access", encode_acl([1234]))


def read_as_user(path):
    return subprocess.run(["cat", path], preexec_fn=become_user, capture_output=True).returncode


def check_mount(cluster, expected):
    view = cluster.mount_volume(options="project=/genomes,snapshot=first,allow_other")
    problems.extend(compare_trees("the mounted snapshot", describe_tree(view), expected))
    expect_equal("a write", get_call_result(write_file, view + "/run7/large", b""), "EROFS")
    expect_equal("an unlink", get_call_result(os.unlink, view + "/run7/large"), "EROFS")
    expect_equal("a later file", get_call_result(os.stat, view + "/later"), "ENOENT")
    expect_equal("a user's reads", [read_as_user(f"{view}/run7/{name}") for name in ("large", "secret")], [0, 1])
    with open(view + "/run7/sparse", "rb") as file:
        expect_equal("SEEK_DATA", os.lseek(file.fileno(), MIB, os.SEEK_DATA), SPARSE_OFFSET)
    # The tree commands must not take the snapshot's inodes for those of the live tree.
    expect_equal("shoal rm on the snapshot", run_shoal("rm", "-r", view + "/run7", check=False).returncode, 1)
    return view


def check_restore(cluster, live, expected):
    result = run_client_command(cluster, "cp", "--snapshot=first", "--resume", *["shoal:/genomes/run7"] * 2)
    expect_equal(f"--resume over an overwritten file: {result.stderr}", result.returncode, 1)
    run_shoal("cp", "--snapshot=first", "--overwrite", live + "/run7", live + "/run7")
    os.unlink(live + "/later")
    problems.extend(compare_trees("the restored tree", describe_tree(live), expected))
    run_client_command(cluster, "cp", "--snapshot=first", "shoal:/genomes", TEST_DIRECTORY + "/copy")
    problems.extend(compare_trees("the copy on the host", describe_tree(TEST_DIRECTORY + "/copy"), expected))
    expect_equal("the blocks of the sparse file", os.stat(live + "/run7/sparse").st_blocks, 8)


def check_wrong_arguments(cluster, root):
    os.symlink("run7", link := root + "/genomes/latest")
    before = list_snapshots(cluster)["snapshots"], sorted(os.listdir(root + "/genomes"))
    for message, *arguments in (
        ("exists", "snapshot", "create", "/genomes", "first"),
        ("must have 1 to 128", "snapshot", "create", "/genomes", "a/b"),
        ("must have 1 to 128", "snapshot", "create", "/genomes", ""),
        ("must have 1 to 128", "snapshot", "create", "/genomes", "n" * 129),
        ("cannot resolve", "snapshot", "create", "/missing", "name"),
        ("not the root of its project", "snapshot", "create", "/genomes/run7", "name"),
        ("is not a project", "snapshot", "list", "/outside"),
        ("no snapshot", "snapshot", "remove", "/genomes", "missing"),
        ("hourly=N", "project", "set", "/genomes", "--keep", "yearly=1"),
        ("hourly=N", "project", "set", "/genomes", "--keep", "hourly=-1"),
        ("twice", "project", "set", "/genomes", "--keep", "hourly=1,hourly=2"),
        ("limit", "project", "set", "/genomes", "--keep", "hourly=2000"),
        ("undo window must be", "project", "set", "/genomes", "--undo-window", "1s"),
        ("no quota", "project", "create", "/", "--max-files", "5"),
        ("has a snapshot", "project", "remove", "/genomes"),
    ):
        result = cluster.run_admin(*arguments, is_quiet=True)
        if result.returncode == 0 or message not in result.stderr:
            problems.append(f"{arguments} gave {result.returncode}: {result.stderr}")
    target, mount_point = "shoal:/genomes/copy", TEST_DIRECTORY + "/unused"
    os.mkdir(mount_point)
    for message, *arguments in (
        ("no snapshot", "cp", "--snapshot=missing", "shoal:/genomes/run7", target),
        ('has no "later"', "cp", "--snapshot=first", "shoal:/genomes/later", target),
        ("symbolic link", "cp", "--snapshot=first", "shoal:/genomes/run7/symlink/file", target),
        ("symbolic link", "cp", "--snapshot=first", link + "/large", target),
        ("not on a ShoalFS mount", "cp", "--snapshot=first", TEST_DIRECTORY, target),
        ("exclude each other", "cp", "--snapshot=first", "--at=10:00", "shoal:/genomes/run7", target),
        ("invalid time", "cp", "--at=2027-02-30 10:00", "shoal:/genomes/run7", target),
        ("no undo window", "cp", "--at=1m ago", "shoal:/genomes/run7", target),
        ("no snapshot", "mount", "--project=/genomes", "--snapshot=missing", mount_point),
        ("no snapshot", "mount", "--snapshot=first", mount_point),
    ):
        result = run_client_command(cluster, *arguments)
        if result.returncode == 0 or message not in result.stderr:
            problems.append(f"{arguments} gave {result.returncode}: {result.stderr}")
    after = list_snapshots(cluster)["snapshots"], sorted(os.listdir(root + "/genomes"))
    expect_equal("the state after the wrong arguments", after, before)
    os.unlink(link)


def check_undo_window(cluster, root):
    cluster.run_checked("project", "set", "/", "--undo-window", "1h", "--keep", "hourly=2")
    expected = describe_tree(root + "/outside")
    time.sleep(EPOCH_SECONDS + 1)
    undo_time = f"--at=@{int(time.time())}"
    write_file(root + "/outside/file", b"overwritten")
    shutil.rmtree(root + "/outside")
    for message, option in (("in the future", f"--at=@{int(time.time()) + 600}"), ("before the undo", "--at=30m ago")):
        result = run_client_command(cluster, "cp", option, *["shoal:/outside"] * 2)
        expect_equal(f"{option}: {result.stderr}", (result.returncode, message in result.stderr), (1, True))
    run_shoal("cp", undo_time, root + "/outside", root + "/outside")
    problems.extend(compare_trees("the tree from the undo window", describe_tree(root + "/outside"), expected))
    names = [snapshot["name"] for snapshot in list_snapshots(cluster, "/")["snapshots"]]
    expect_equal(f"the schedule of {names}", names[0].split("-")[0], "hourly")
    view = cluster.mount_volume(options=f"snapshot={names[0]}")
    expect_equal("the root of a snapshot of /", os.listdir(view), ["outside"])


def check_promise():
    cluster = LocalCluster(6, widening_threshold=64)
    root = cluster.mount_volume()
    live = root + "/genomes"
    os.mkdir(root + "/outside")
    write_file(root + "/outside/file", b"written before any snapshot")
    cluster.run_checked("project", "create", "/genomes")
    create_tree(live)
    expected = describe_tree(live)
    cluster.run_checked("snapshot", "create", "/genomes", "first")
    with open(live + "/run7/large", "r+b") as file:
        file.write(bytes(2 * MIB))
    shutil.rmtree(live + "/run7/wide")
    for name in "sparse", "link", "symlink":
        os.unlink(f"{live}/run7/{name}")
    write_file(live + "/later", b"later")

    view = check_mount(cluster, expected)
    check_wrong_arguments(cluster, root)
    check_restore(cluster, live, expected)
    check_undo_window(cluster, root)
    expect_equal("the history has the overwritten data", list_snapshots(cluster)["history_bytes"] > 2 * MIB, True)
    cluster.run_checked("fsck")
    cluster.run_checked("snapshot", "remove", "/genomes", "first")
    require_within(lambda: list_snapshots(cluster)["history_bytes"] == 0, 60, "the collection of the history")
    expect_equal("a read of a removed snapshot", get_call_result(read_file, view + "/run7/wide/missing"), "ESTALE")
    cluster.run_checked("fsck")
    return problems


run_test(check_promise)
