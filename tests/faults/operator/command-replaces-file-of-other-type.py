"""`shoal rm` and `shoal cp` must refuse FILE/, and `shoal backup --overwrite` a FIFO or a symbolic link."""
# Properties: seconds=5
import os

from harness import TEST_DIRECTORY, LocalCluster, run_shoal, run_test, write_file


def list_violations():
    cluster, violations = LocalCluster(3), []
    write_file(path := cluster.mount_volume() + "/file", b"")
    if run_shoal("rm", "-r", path + "/", check=False).returncode == 0 or not os.path.exists(path):
        violations.append("rm accepted a file with a trailing slash")
    if run_shoal("cp", path, path + "-copy/", check=False).returncode == 0 or os.path.exists(path + "-copy"):
        violations.append("cp accepted a file's destination with a trailing slash")
    os.mkfifo(fifo_path := TEST_DIRECTORY + "/fifo")
    os.symlink(fifo_path, link_path := TEST_DIRECTORY + "/link")
    for path in (link_path, fifo_path):
        mode = os.lstat(path).st_mode
        if cluster.run_admin("backup", "--overwrite", path).returncode == 0 or os.lstat(path).st_mode != mode:
            violations.append(f"backup replaced {path}")
    return violations


run_test(list_violations)
