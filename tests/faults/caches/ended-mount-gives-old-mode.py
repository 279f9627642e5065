"""A mount whose kernel has cached a directory ends, and another mount then changes the directory's mode. fstat on the
first mount must fail, or give the new mode.

The mount ends by umount -f. With --terminated it gets SIGTERM, and with --killed it and its watchdog get SIGKILL.
With --control, it keeps running.
"""
# Properties: seconds=15 variant=terminated,killed
import contextlib
import os
import signal
import sys
import time

from harness import IS_CONTROL, LocalCluster, list_children, run_command, run_test, signal_processes

ROUND_COUNT = 5


def check_modes():
    cluster = LocalCluster(3)
    remote_root = cluster.mount_volume()
    for index in range(ROUND_COUNT):
        mount, remote = cluster.add_mount(), f"{remote_root}/{index}"
        os.mkdir(remote, 0o755)
        descriptor = os.open(f"{mount.path}/{index}", os.O_RDONLY)
        # Each round ends in another part of the timeout.
        deadline = time.monotonic() + 2 + index / 10
        while time.monotonic() < deadline:
            os.fstat(descriptor)
            time.sleep(0.001)
        if "--terminated" in sys.argv:
            os.kill(mount.process_id, signal.SIGTERM)
        elif "--killed" in sys.argv:
            signal_processes([*list_children(mount.process_id), mount.process_id], signal.SIGKILL)
        elif not IS_CONTROL:
            run_command("umount", "-f", "-c", "-i", mount.path, check=False)
        os.chmod(remote, 0o700)
        with contextlib.suppress(OSError):
            if os.fstat(descriptor).st_mode & 0o077:
                return f"fstat gave the old mode in round {index}"


run_test(check_modes)
