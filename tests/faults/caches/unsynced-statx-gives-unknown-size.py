"""statx with AT_STATX_DONT_SYNC on a stopped mount may give an old size, but none that the file never had.

With --control, the mount is not stopped.
"""
# Properties: seconds=10 timeout=170
import os
import signal

from harness import IS_CONTROL, LocalCluster, run_test, wait_until
from harness.kernel_size import has_size_expired


def check_size():
    mount = LocalCluster(3).add_mount()
    descriptor = os.open(mount.path + "/file", os.O_CREAT | os.O_RDWR)
    os.write(descriptor, b"a")
    if not IS_CONTROL:
        os.kill(mount.process_id, signal.SIGSTOP)
    return wait_until(lambda: has_size_expired(descriptor), 30) and "statx gave a size of 2 PiB"


run_test(check_size)
