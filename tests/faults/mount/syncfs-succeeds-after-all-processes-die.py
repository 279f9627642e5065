"""Every process of a mount is killed while a mapping has unsaved stores. A later syncfs must fail.

With --barrier the mount receives no SYNCFS. With --control the watchdog survives the mount.
"""
# Properties: seconds=10 variant=barrier
import ctypes
import mmap
import os
import select
import signal
import sys

from harness import IS_CONTROL, LocalCluster, list_children, require, run_test, write_file

OPTIONS = "sync_barrier" if "--barrier" in sys.argv else "rw"


def check_syncfs():
    mount = LocalCluster(3).add_mount(options=OPTIONS)
    write_file(mount.path + "/value", b"old")
    descriptor = os.open(mount.path + "/value", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 3)
    mapping[:] = b"new"
    processes = [os.pidfd_open(process_id) for process_id in [mount.process_id, *list_children(mount.process_id)]]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for process in processes[:1] if IS_CONTROL else processes:
            signal.pidfd_send_signal(process, signal_number)
    for process in processes:
        require(select.select([process], [], [], 60)[0], "a process of the mount has not ended after 60 s")
    return ctypes.CDLL(None).syncfs(descriptor) == 0 and "syncfs succeeded, but no process could save the stores"


run_test(check_syncfs)
