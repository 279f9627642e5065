"""stat of a wide directory must show a completed mkdir in it, whatever path leads there (V8).

Trigger: a container has a subdirectory of the volume at the host's mount point, and follows an absolute symbolic link
by a relative path. On the host, that link leads to another directory. With --control, the link is relative.
With --chroot, the calls use ".." below and at the root directory of a chroot instead.
"""
# Properties: seconds=15 timeout=120 variant=chroot
import ctypes
import os
import sys

from harness import (IS_CONTROL, Cluster, log, publish_files, require, require_within, run_command,
                     run_test)

STAT_COUNT, CLONE_NEWNS = 100, 0x20000


def check_promise():
    cluster = Cluster("30s")
    cluster.create_volume(6)
    writer = cluster.connect_client(raises_errors=True)
    for path in "/outputs", "/job", "/job/outputs":
        writer.mkdir(path, 0o755)
    publish_files(writer, [f"/job/outputs/file{index}" for index in range(2100)], size=1)
    require_within(lambda: cluster.locate_path("/job/outputs")["wide_directory"], 30, "the widening")
    directory = "/job/outputs"
    root = cluster.mount_volume()
    writer.symlink("outputs" if IS_CONTROL else root + "/outputs", "/job/latest")
    require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare failed")
    run_command("mount", "--make-rprivate", "/")
    run_command("mount", "--bind", root + "/job", root)
    os.chdir(root)
    paths = ["latest"]
    host_root = os.open("/", os.O_PATH)
    if "--chroot" in sys.argv:
        os.makedirs("jail/work")
        os.rename("outputs", "jail/outputs")
        writer.mkdir("/job/outputs", 0o755)
        directory = "/job/jail/outputs"
        os.chroot("jail")
        os.chdir("/work")
        paths = ["../outputs", "../../outputs"]
    lags = []
    for index in range(STAT_COUNT):
        writer.mkdir(f"{directory}/new{index}", 0o755)
        status = os.stat(paths[index % len(paths)])
        require(status.st_ino == writer.get_inode_number(directory), "the path leads to another directory")
        lags.append(writer.get_times(f"{directory}/new{index}")[0] - status.st_mtime_ns)
    os.chdir(host_root)
    os.chroot(".")
    stale_count = sum(lag > 0 for lag in lags)
    description = f"{stale_count} of {STAT_COUNT} mtimes preceded the last mkdir, by up to {max(lags) / 1e6:.0f} ms"
    log(description)
    return stale_count != 0 and description


run_test(check_promise)
