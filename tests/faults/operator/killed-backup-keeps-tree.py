"""Each command of shoal-backup-project is killed in turn, at its start or once it has done its work. rsync is
also run after the death of the snapshot's mount. Each generation must equal its snapshot, `latest` must name one,
and the next run must succeed. With --full, the base snapshot is unknown, so all content is compared.
"""
# Properties: seconds=120 cores=4 variant=full
import concurrent.futures
import os
import shutil
import subprocess
import sys

from harness import TEST_DIRECTORY, LocalCluster, log, read_file, require, run_command, run_test, write_file
from harness.backup import get_latest_name, start_backup
from harness.trees import compare_trees, describe_tree

COMMANDS = "cp cut date find flock getfattr mkdir mktemp mountpoint mv realpath rm rsync sed shoal sort stat sync touch"
COMMANDS += " uniq xargs"
RUNS_DIRECTORY = TEST_DIRECTORY + "/runs"
INITIAL_DIRECTORY = RUNS_DIRECTORY + "/initial"
WRAPPER_PATH = TEST_DIRECTORY + "/wrapper"
# A fault is "INDEX before", "INDEX after" or "SIGNAL rsync". The base snapshot stays, for the other runs.
WRAPPER = """#!/bin/bash
PATH=${PATH#*:} name=${0##*/} state=${0%/*}
[ "$1 $2" != "snapshot remove" ] || exit 0
read -r argument fault <$state/fault
index=0
set -C
until { true >$state/step$index; } 2>/dev/null; do index=$((index + 1)); done
if [ $index = $argument ]; then
  echo $name >$state/killed
  [ $fault = before ] || $name "$@"
  kill -KILL $$
elif [ $fault = $name ] && [ ! -e $state/killed ]; then
  echo mount >$state/killed
  kill -$argument $(grep -lzx -- '--snapsho[t]' /proc/[0-9]*/cmdline | cut -d/ -f3)
  sleep 1
fi
exec $name "$@"
"""


def run_script(cluster, directory, fault):
    """Returns the exit code, the killed process or None, and the number of commands."""
    state_directory = f"{directory}.{fault.replace(' ', '-')}"
    write_file(state_directory + "/fault", fault.encode() + b"\n")
    for name in COMMANDS.split():
        os.symlink(WRAPPER_PATH, f"{state_directory}/{name}")
    options = dict(wrapper_directory=state_directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    exit_code = start_backup(cluster, directory=directory, **options).wait(120)
    names = os.listdir(state_directory)
    command = read_file(state_directory + "/killed").decode().strip() if "killed" in names else None
    return exit_code, command, sum(name.startswith("step") for name in names)


def create_files(root):
    for name in "unchanged", "overwritten", "removed", "restricted", "labelled", "linked", "renamed/file":
        write_file(f"{root}/{name}", name.encode())
    os.link(root + "/linked", root + "/separated")
    os.symlink("unchanged", root + "/symlink")
    os.mkfifo(root + "/fifo")


def change_files(root):
    write_file(root + "/overwritten", b"other content")
    os.unlink(root + "/removed")
    os.chmod(root + "/restricted", 0o600)
    os.setxattr(root + "/labelled", "user.label", b"new")
    os.rename(shutil.copy2(root + "/linked", root + "/copy"), root + "/separated")
    os.rename(root + "/renamed", root + "/moved")
    os.lchown(root + "/symlink", 7, 7)
    os.chmod(root + "/fifo", 0o600)


def check_promise():
    # No thread may start a process meanwhile: it would inherit the writable descriptor, and execve would give ETXTBSY.
    write_file(WRAPPER_PATH, WRAPPER.encode())
    os.chmod(WRAPPER_PATH, 0o755)
    os.mkdir(RUNS_DIRECTORY)
    run_command("mount", "-t", "tmpfs", "runs", RUNS_DIRECTORY)
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/genomes")
    root = cluster.mount_volume() + "/genomes"
    create_files(root)
    old_tree = describe_tree(root)
    require(start_backup(cluster, directory=INITIAL_DIRECTORY).wait(120) == 0, "the first backup failed")
    base_name = get_latest_name(INITIAL_DIRECTORY)
    if "--full" in sys.argv:
        cluster.run_checked("snapshot", "remove", "/genomes", base_name)
    change_files(root)
    new_tree = describe_tree(root)
    problems = []

    def check_backup(description, directory):
        names = {name for name in os.listdir(directory) if name.startswith("backup-")}
        for name in names | {base_name, get_latest_name(directory)}:
            tree = describe_tree(f"{directory}/{name}")
            problems.extend(compare_trees(description, tree, old_tree if name == base_name else new_tree))

    def check_fault(fault):
        """Returns the number of commands that the faulty run has started."""
        directory = f"{RUNS_DIRECTORY}/{fault.replace(' ', '-')}"
        run_command("cp", "-a", INITIAL_DIRECTORY, directory)
        exit_code, command, command_count = run_script(cluster, directory, fault)
        log(description := f"{fault=} {command=} {exit_code=}")
        require(command or fault == "no fault", f"{description}: nothing was killed")
        check_backup(description, directory)
        if exit_code != 0:
            exit_code = run_script(cluster, directory, "no fault")[0]
        if exit_code != 0 or get_latest_name(directory) == base_name:
            problems.append(f"{description}: no new backup, and the last run exited with {exit_code}")
        check_backup(description + ", at the end", directory)
        return command_count

    indexes = range(check_fault("no fault"))
    # Each run mostly waits for its snapshot.
    with concurrent.futures.ThreadPoolExecutor(24) as pool:
        list(pool.map(check_fault, [f"{index} {moment}" for index in indexes for moment in ("before", "after")]))
    check_fault("TERM rsync")
    check_fault("KILL rsync")
    return problems


run_test(check_promise)
