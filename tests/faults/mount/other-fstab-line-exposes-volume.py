"""mount(8) must apply or refuse X-mount.subdir (docs/mount.md), and never expose the whole volume.

Trigger: mount -a --target-prefix, so the helper's mount point is not that of the fstab line.
With --two-tables, the line is in the first of two --fstab files. With --control, there is one table and no prefix.
"""
# Properties: seconds=10 timeout=120 variant=two-tables
import os
import subprocess
import sys

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, log, publish_files, run_command, run_test, write_file
from harness.processes import SHOAL, SUITE_DIRECTORY


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    client.mkdir("/project", 0o755)
    publish_files(client, ["/outside"])
    os.chdir(TEST_DIRECTORY)
    point, prefix = TEST_DIRECTORY + "/point", TEST_DIRECTORY + "/image"
    for directory in "helper/bin", "helper/sbin", point, prefix + point:
        os.makedirs(directory)
    os.symlink(SHOAL, "helper/bin/shoal")
    run_command("cp", f"{SUITE_DIRECTORY}/../../packaging/mount.shoal", "helper/sbin")
    run_command("mount", "-t", "tmpfs", "helpers", "/sbin")  # The sandbox has its own mount namespace.
    os.symlink(TEST_DIRECTORY + "/helper/sbin/mount.shoal", "/sbin/mount.shoal")
    write_file("./first.fstab", f"{cluster.client_config} {point} shoal X-mount.subdir=project 0 0\n".encode())
    write_file("./second.fstab", b"")
    arguments = ["--fstab", "second.fstab"] if "--two-tables" in sys.argv else ["--target-prefix", prefix]
    exit_code = subprocess.call(["mount", "-a", "--fstab", "first.fstab", *([] if IS_CONTROL else arguments)])
    names = os.listdir(point) + os.listdir(prefix + point)
    subprocess.call(["umount", "-q", point, prefix + point])
    run_command("umount", "/sbin")
    log(description := f"mount exited with {exit_code}, and the mount point has {names}")
    return "outside" in names and description


run_test(check_promise)
