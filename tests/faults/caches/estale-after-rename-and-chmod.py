"""A descriptor of a directory must stay usable after another mount has renamed it and changed its mode.

--control leaves out the rename.
"""
import os
import time

# Properties: seconds=30 timeout=175
from harness import IS_CONTROL, LocalCluster, run_test

CALLS = {
    "fchdir": os.fchdir,
    "fgetxattr": lambda descriptor: os.getxattr(descriptor, "user.state"),
    "fsetxattr": lambda descriptor: os.setxattr(descriptor, "user.state", b"2"),
    "openat": lambda descriptor: os.close(os.open("log", os.O_CREAT | os.O_WRONLY, dir_fd=descriptor)),
}


def list_violations():
    violations = []
    cluster = LocalCluster(3, mount_options="allow_other")
    mount, other_mount = cluster.mount_volume(), cluster.mount_volume()
    for name, call in CALLS.items():
        path = f"{other_mount}/{name}.partial"
        os.mkdir(path, 0o700)
        os.setxattr(path, "user.state", b"1")
        descriptor = os.open(f"{mount}/{name}.partial", os.O_RDONLY)
        os.chmod(path, 0o755)
        if not IS_CONTROL:
            os.rename(path, f"{other_mount}/{name}")
        time.sleep(5)
        try:
            call(descriptor)
        except OSError as error:
            violations.append(f"{name}: {error.strerror}")
        os.chdir("/")
    return violations


run_test(list_violations)
