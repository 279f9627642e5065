"""Gives shoal cp and shoal rm paths that the kernel resolves differently from realpath(3).

1. A relative path in a working directory that a mount has since covered.
2. /proc/PID/root/... of a process in whose mount namespace a subdirectory of the volume is at the mount point.

With --control the same directories are named through bind mounts of this namespace.
"""
import os
import subprocess

# Properties: seconds=10
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, log, run_command, run_shoal, run_test, write_file


def check_commands(label, path, mount):
    """`path` names another directory than MOUNT/runs."""
    write_file(mount + "/runs/reads", b"unrelated")
    expected_names, failures = os.listdir(path), []
    assert expected_names == ["scratch"], expected_names
    copy = f"{mount}/copy of {label}"
    if run_shoal("cp", path, copy, check=False).returncode == 0 and os.listdir(copy) != expected_names:
        failures.append(f"{label}: shoal cp exited with 0 and copied {os.listdir(copy)}, not {expected_names}")
    exit_code = run_shoal("rm", "-r", path, check=False).returncode
    if not os.path.exists(mount + "/runs/reads"):
        failures.append(f"{label}: shoal rm exited with {exit_code} and removed the volume's /runs")
    return failures


def test_paths():
    cluster = LocalCluster(3)
    mount, alias = TEST_DIRECTORY + "/mount", TEST_DIRECTORY + "/alias"
    write_file(mount + "/runs/scratch", b"written before the mount")
    os.mkdir(alias)
    run_command("mount", "--bind", "--make-private", mount, alias)
    os.chdir(alias if IS_CONTROL else mount)
    cluster.add_mount("mount")
    failures = check_commands("covered working directory", "runs", mount)

    write_file(mount + "/project/runs/scratch", b"of the container")
    container = subprocess.Popen(
        ["unshare", "-m", "sh", "-c", f"mount --bind {mount}/project {mount} && echo && cat"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    try:
        container.stdout.readline()
        run_command("mount", "--bind", mount + "/project", alias)
        failures += check_commands(
            "container", (alias if IS_CONTROL else f"/proc/{container.pid}/root{mount}") + "/runs", mount
        )
    finally:
        container.communicate(timeout=30)
    log("\n".join(failures))
    return failures and f"{len(failures)} of 4 commands acted on another directory than their operand"


run_test(test_paths)
