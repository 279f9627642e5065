"""chown without ids must clear setuid, as on Linux. Its caller is outside the mount's PID namespace.

With --control it shares that namespace.
"""
# Properties: seconds=5
import os

from harness import IS_CONTROL, LocalCluster, run_test, write_file


def check_mode():
    path = LocalCluster(3).mount_volume(prefix=[] if IS_CONTROL else ["unshare", "-p", "-f"]) + "/program"
    write_file(path, b"")
    os.chmod(path, 0o4755)
    os.chown(path, -1, -1)
    mode = os.stat(path).st_mode & 0o7777
    return mode != 0o755 and f"the mode is {mode:o} after chown"


run_test(check_mode)
