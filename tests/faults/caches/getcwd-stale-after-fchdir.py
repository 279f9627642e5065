"""getcwd after fchdir must give a renamed directory's new path. --control renames on the same mount."""
# Properties: seconds=70 timeout=175
import os
import time

from harness import IS_CONTROL, LocalCluster, run_test


def list_violations():
    violations = []
    cluster = LocalCluster(3, mount_options="allow_other")
    mount = cluster.mount_volume()
    renamer = mount if IS_CONTROL else cluster.mount_volume()
    os.mkdir(f"{renamer}/current")
    directory = os.open(f"{mount}/current", os.O_RDONLY)
    time.sleep(17)  # One periodic check of the mount passes.
    os.rename(f"{renamer}/current", f"{renamer}/previous")
    os.mkdir(f"{renamer}/current")
    os.fchdir(directory)
    expected = f"{mount}/previous"
    start_time = time.monotonic()
    for delay in (0, 25, 25):
        time.sleep(delay)
        open("output", "w").close()
        if (actual := os.getcwd()) != expected:
            violations.append(f"after {time.monotonic() - start_time:.0f} s: expected {expected}, actual {actual}")
    os.chdir("/")
    return violations


run_test(list_violations)
