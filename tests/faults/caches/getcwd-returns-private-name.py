"""getcwd after fchdir must give a renamed directory's new path. --control renames on the same mount."""
# Properties: seconds=40 timeout=175
import os
import subprocess
import time

from harness import IS_CONTROL, LocalCluster, run_test


def list_violations():
    violations = []
    cluster = LocalCluster(3, mount_options="allow_other")
    mount = cluster.mount_volume()
    renamer = mount if IS_CONTROL else cluster.mount_volume()
    os.makedirs(f"{renamer}/running/job")
    os.mkdir(f"{renamer}/done")
    directory = os.open(f"{mount}/running/job", os.O_RDONLY)
    os.rename(f"{renamer}/running/job", f"{renamer}/done/job")
    expected = f"{mount}/done/job"
    shell = subprocess.Popen(["sleep", "60"], cwd=expected)
    try:
        os.fchdir(directory)
    finally:
        shell.kill()
        shell.wait()
    for delay in (0, 35):
        time.sleep(delay)
        if (actual := os.getcwd()) != expected:
            violations.append(f"after {delay} s: expected {expected}, actual {actual}, exists={os.path.exists(actual)}")
    os.chdir("/")
    return violations


run_test(list_violations)
