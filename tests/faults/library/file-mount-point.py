"""Runs shoal cp and shoal rm on a path of a mount onto which another file is bind-mounted.

With --control a directory is bind-mounted instead of a file.
"""
import os

# Properties: seconds=10
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, read_file, run_command, run_shoal, run_test, write_file


def test_mount_point():
    cluster = LocalCluster(3)
    mount, observer = cluster.mount_volume("mount"), cluster.mount_volume("observer")
    suffix = "/file" if IS_CONTROL else ""
    write_file(f"{mount}/target{suffix}", b"covered")
    write_file(f"{TEST_DIRECTORY}/bound{suffix}", b"visible")
    run_command("mount", "--bind", TEST_DIRECTORY + "/bound", mount + "/target")
    failures = []
    if run_shoal("cp", mount + "/target", observer + "/copy", check=False).returncode == 0:
        content = read_file(f"{observer}/copy{suffix}")
        if content != read_file(f"{mount}/target{suffix}"):
            failures.append(f"shoal cp exited with 0 and copied {content}")
    result = run_shoal("rm", "-r", mount + "/target", check=False)
    if not os.path.exists(f"{observer}/target{suffix}"):
        failures.append(f"shoal rm of a mount point exited with {result.returncode} and removed the covered file")
    return "; ".join(failures)


run_test(test_mount_point)
