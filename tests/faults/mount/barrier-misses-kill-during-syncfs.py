"""Every process of a mount with the sync barrier is killed while syncfs waits for it. syncfs must fail.

The mount is stopped first, so that it sends no modified page to the servers. With --control it resumes instead.
Linux 6.12 drops the page without an error, so there the result depends on the unanswered WRITE of a sentinel.
"""
# Properties: seconds=10 linux=6.6
import concurrent.futures
import ctypes
import mmap
import os
import signal
import time

from harness import IS_CONTROL, LocalCluster, list_children, read_file, run_test, signal_processes, write_file

MAX_ATTEMPT_COUNT = 8


def store_and_sync(mount):
    """Returns the result of syncfs."""
    write_file(f"{mount.path}/{mount.name}", b"old")
    descriptor = os.open(f"{mount.path}/{mount.name}", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 3)
    mapping[:] = b"new"
    process_ids = [mount.process_id, *list_children(mount.process_id)]
    signal_processes(process_ids, signal.SIGSTOP)
    call = concurrent.futures.ThreadPoolExecutor().submit(ctypes.CDLL(None).syncfs, descriptor)
    time.sleep(0.3)
    signal_processes(process_ids, signal.SIGCONT if IS_CONTROL else signal.SIGKILL)
    return call.result(timeout=60)


def check_syncfs():
    cluster = LocalCluster(3)
    # syncfs fails if the kernel's periodic writeback has queued a WRITE before the kill.
    mounts = (cluster.add_mount(options="sync_barrier") for _ in range(MAX_ATTEMPT_COUNT))
    mount = next((mount for mount in mounts if store_and_sync(mount) == 0), None)
    if mount is None:
        return IS_CONTROL and "syncfs failed without a kill"
    content = read_file(f"{cluster.mount_volume()}/{mount.name}")
    return content != b"new" and f"syncfs succeeded on {mount.name}, but the file has {content}"


run_test(check_syncfs)
