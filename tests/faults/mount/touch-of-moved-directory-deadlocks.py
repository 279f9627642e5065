"""A mount misses the rename of a directory over a name that it has cached. Its open with O_CREAT must return.

The kernel checks the parent under its lock, which the move of the directory's dentry needs too.
The leader is killed before the rename, so that it is not announced. With --control, a stat precedes the open.
"""
# Properties: seconds=15
import os
import subprocess

from harness import IS_CONTROL, Cluster, run_test, wait_until

TIMEOUT_SECONDS = 20
# The kernel has a dentry of each type at the destination.
REPLACED_TYPES = {"directory": os.mkdir, "file": os.mknod}


def check_touch():
    cluster = Cluster(request_timeout="5m")
    cluster.create_volume(3)
    first, second = (cluster.mount_volume() + "/project" for _ in range(2))
    for name, create in REPLACED_TYPES.items():
        os.makedirs(f"{second}/staging/{name}")
        create(f"{second}/{name}")
        os.stat(f"{first}/{name}")
        os.stat(f"{first}/staging/{name}")
    cluster[cluster.get_leader()].stop()
    os.unlink(f"{second}/file")
    for name in REPLACED_TYPES:
        os.rename(f"{second}/staging/{name}", f"{second}/{name}")
    for name in REPLACED_TYPES:
        if IS_CONTROL:
            os.stat(f"{first}/{name}")
        touch = subprocess.Popen(["touch", f"{first}/{name}"])
        if not wait_until(lambda: touch.poll() is not None, TIMEOUT_SECONDS):
            return f"touch of the directory that replaced a {name} is blocked after {TIMEOUT_SECONDS} s"
        if touch.returncode != 0:
            return f"touch of the directory that replaced a {name} exited with {touch.returncode}"
        if os.stat(f"{first}/{name}/..").st_ino != os.stat(first).st_ino:
            return f"the directory that replaced a {name} has the wrong parent"


run_test(check_touch)
