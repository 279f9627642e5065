"""A mount is unmounted while its process is stopped or dead. umount must return, and the loop device must be freed.

With --control the process runs.
"""
# Properties: seconds=5 needs=loop linux=6.18
import os
import signal
import subprocess

from harness import IS_CONTROL, LocalCluster, read_file, run_test, wait_until, write_file


def check_unmount():
    cluster = LocalCluster(3)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        mount = cluster.add_mount()
        write_file(f"{mount.path}/{mount.name}", b"content")
        device = os.stat(mount.path).st_dev
        # The number changes when the device is detached. A mount with FUSE_HAS_SYNCFS has no device.
        sequence_path = f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/diskseq"
        sequence = read_file(sequence_path) if "FUSE_HAS_SYNCFS" not in mount.read_log() else None
        if not IS_CONTROL:
            os.kill(mount.process_id, signal_number)
        command = subprocess.Popen(["umount", "--no-canonicalize", mount.path])
        has_returned = wait_until(lambda: command.poll() is not None, 30)
        mount.process.send_signal(signal.SIGCONT)
        if not has_returned or command.returncode != 0:
            return f"after {signal_number.name}, umount has returncode={command.returncode}"
        if sequence and not wait_until(lambda: read_file(sequence_path) != sequence, 30):
            return f"after {signal_number.name} and umount, the loop device is still attached"
        mount.process.wait(60)


run_test(check_unmount)
