"""shoal find --delete is paused after it has selected its files. It must spare each one that is used meanwhile."""
# Properties: seconds=60
import json
import os
import subprocess
import time

from harness import (
    SHOAL,
    TEST_DIRECTORY,
    LocalCluster,
    read_file,
    require,
    require_within,
    run_shoal,
    run_test,
    write_file,
)
from harness.trees import DAY

FILE_COUNT = 4000
USE_COUNT = 10  # For each kind.
OLD_TIME = time.time() - 100 * DAY


def create_old_file(path):
    write_file(path, b"old")
    os.utime(path, (OLD_TIME, OLD_TIME))


def replace_file(path):
    create_old_file(path + ".new")
    os.rename(path + ".new", path)


def overwrite_file(path):
    """Leaves the size and the times as they were."""
    with open(path, "r+b") as file:
        file.write(b"new")
    os.utime(path, (OLD_TIME, OLD_TIME))


open_files = []


def append_without_sync(path):
    open_files.append(open(path, "r+b", buffering=0))
    open_files[-1].seek(0, os.SEEK_END)
    open_files[-1].write(b"new")


def read_old_file(path):
    read_file(path)
    require_within(lambda: os.stat(path).st_atime > OLD_TIME + DAY, 60, "the new access time")


def run_paused_purge(root, directory, use_files):
    """Returns the JSON result. The listing has one page, which is tested as a whole before the first removal."""
    os.makedirs(template := TEST_DIRECTORY + "/template", exist_ok=True)
    for index in range(FILE_COUNT):
        create_old_file(f"{template}/{index}")
    run_shoal("cp", template, directory)
    command = [SHOAL, "find", root, "--older-than=90d", "--not-accessed-for=90d", "--delete", "--json"]
    # The small pipe blocks the removals beyond those that are concurrent.
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0, pipesize=4096) as process:
        output = b""
        while b"path" not in output:
            output += process.stdout.read(64)
            require(process.poll() is None, f"the command has ended: {output=}")
        use_files()
        output += process.stdout.readall()
    require(process.returncode == 0, f"the command failed: returncode={process.returncode}")
    return json.loads(output)


def wait_for_blocked_purge(directory):
    """Returns the remaining names."""
    names = None
    while (previous_names := names) != (names := set(os.listdir(directory))) or previous_names is None:
        time.sleep(2)
    require(len(names) > FILE_COUNT // 2, f"only {len(names)} files remain")
    return sorted(names)


def check_promise():
    cluster = LocalCluster(6, widening_threshold=16384)
    mount_point = cluster.mount_volume()
    root, directory = mount_point + "/scratch", mount_point + "/scratch/run"
    os.mkdir(root)
    uses, problems = {}, []

    def use_files():
        names = wait_for_blocked_purge(directory)
        for function in [replace_file, overwrite_file, append_without_sync, read_old_file] * USE_COUNT:
            uses[name := names.pop()] = function.__name__
            function(f"{directory}/{name}")

    result = run_paused_purge(root, directory, use_files)
    remaining_names = set(os.listdir(directory))
    if remaining_names != uses.keys() or result["spared_file_count"] != len(uses):
        lost_uses = {uses[name] for name in uses.keys() - remaining_names}
        problems.append(f"{lost_uses=} remaining_count={len(remaining_names)} spared={result['spared_file_count']}")
    if {os.path.basename(file["path"]) for file in result["files"]} != set(map(str, range(FILE_COUNT))) - uses.keys():
        problems.append("the output does not list the removed files")
    for file in open_files:
        file.close()
    run_shoal("rm", "-r", directory)

    def move_directory():
        remaining_names.clear()
        remaining_names.update(wait_for_blocked_purge(directory))
        os.rename(directory, mount_point + "/kept")

    run_paused_purge(root, directory, move_directory)
    if lost_names := remaining_names - set(os.listdir(mount_point + "/kept")):
        problems.append(f"{len(lost_names)} files were removed after their directory had left the tree")
    cluster.run_checked("fsck")
    return problems


run_test(check_promise)
