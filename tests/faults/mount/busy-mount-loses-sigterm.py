"""SIGTERM must end a mount within 30 s (docs/mount.md), also while its own threads are busy in the kernel.

Trigger: two mounts store to one shared mapping, and one gets SIGTERM. Each round uses a new mount.
With --paused, the mount is idle but stopped, and gets SIGTERM and SIGCONT, as from systemd or a shell's `kill %1`.
With --control, the signal goes to the main thread only, by tgkill.
"""
# Properties: seconds=50 variant=paused
import ctypes
import mmap
import os
import signal
import sys
import time

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, log, run_test, wait_until, write_file

LIBC = ctypes.CDLL(None)
IS_PAUSED = "--paused" in sys.argv
ROUND_COUNT, FILE_SIZE, EXIT_TIMEOUT_SECONDS = 20 if IS_PAUSED else 10, 8 * MIB, 35


def start_writer(path):
    if (process_id := os.fork()) == 0:
        try:
            mapping, deadline = mmap.mmap(os.open(path, os.O_RDWR), 0), time.monotonic() + 60
            while time.monotonic() < deadline:
                mapping[:] = b"x" * FILE_SIZE
                time.sleep(0.003)
        finally:
            os._exit(0)
    return process_id


def check_promise():
    cluster = LocalCluster(3)
    remote = cluster.mount_volume()
    for round_index in range(ROUND_COUNT):
        mount, name = cluster.add_mount(), f"/table{round_index}"
        write_file(remote + name, bytes(FILE_SIZE))
        writer_ids = [start_writer(root + name) for root in (mount.path, remote) if not IS_PAUSED]
        time.sleep(0.7)
        if IS_PAUSED:
            mount.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, mount.process_id, os.WSTOPPED)
        if IS_CONTROL:
            LIBC.tgkill(mount.process_id, mount.process_id, signal.SIGTERM)
        else:
            mount.process.terminate()
        if IS_PAUSED:
            mount.process.send_signal(signal.SIGCONT)
        wait_until(lambda: mount.process.poll() is not None, 8)
        for process_id in writer_ids:
            os.kill(process_id, signal.SIGKILL)
        if not wait_until(lambda: mount.process.poll() is not None, EXIT_TIMEOUT_SECONDS - 8):
            result = get_call_result(os.mkdir, mount.path + "/new")
            return f"{EXIT_TIMEOUT_SECONDS} s after SIGTERM the mount runs, and mkdir gave {result}: {round_index=}"
        log(f"{round_index=} exit_code={mount.process.returncode}")


run_test(check_promise)
