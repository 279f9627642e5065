"""A page leaves a mount while a truncation, whose caller does not run after its reply, holds back the page's writeback.

Only a kernel before Linux 6.16 can lose the store. With --unreachable the stall is short, but the mount is lazily
unmounted and may not use the test's descriptors in /proc. With --control the stall is short, and it stays mounted.
"""
# Properties: seconds=15 timeout=300 variant=unreachable
import concurrent.futures
import ctypes
import mmap
import os
import signal
import sys
import time

from harness import IS_CONTROL, LocalCluster, run_test, signal_processes, write_file
from harness.stalled_call import StalledCall

MNT_DETACH = SYNC_FILE_RANGE_WRITE = 2
IS_UNREACHABLE = "--unreachable" in sys.argv
STALL_SECONDS = 2 if IS_UNREACHABLE or IS_CONTROL else 8


def check_store():
    cluster = LocalCluster(3)
    server_ids = cluster.list_server_pids().values()
    mount = cluster.add_mount(options="page_cache", prefix=["setpriv", "--bounding-set", "-all,+sys_admin"])
    write_file(remote_path := cluster.mount_volume() + "/file", b"old".ljust(2 * mmap.PAGESIZE))
    remote_file, file = os.open(remote_path, os.O_RDONLY | os.O_DIRECT), os.open(mount.path + "/file", os.O_RDWR)
    truncation = StalledCall(os.ftruncate, file, 2 * mmap.PAGESIZE - 1)
    mapping = mmap.mmap(file, mmap.PAGESIZE)
    time.sleep(1)  # The watch gets its long term after 2 s, so that the watchdog removes no page.
    mapping[:3] = b"new"
    if IS_UNREACHABLE and not IS_CONTROL:  # The exec of umount would write the page back.
        assert ctypes.CDLL(None).umount2(mount.path.encode(), MNT_DETACH) == 0

    signal_processes(server_ids, signal.SIGSTOP)
    truncation.start_call(b"fuse_do_setattr")
    assert ctypes.CDLL(None).sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE) == 0
    with truncation.stall_process():
        signal_processes(server_ids, signal.SIGCONT)
        read = concurrent.futures.ThreadPoolExecutor().submit(os.pread, remote_file, 3, 0)
        concurrent.futures.wait([read], STALL_SECONDS)
    truncation.wait_for_success()
    if (content := read.result()) != b"new":
        return f"the store was lost on Linux {os.uname().release}: {content=}"
    return mapping.flush()


run_test(check_store)
