"""A mount is killed while syncfs waits for stores to mappings, which no server has received.

With --all-processes its watchdog dies too. With --control the servers resume instead, and syncfs must succeed.
Without --all-processes, additional mounts use the sync barrier, which depends on the watchdog.
"""
# Properties: seconds=25 variant=all-processes variant_needs=loop variant_linux=6.18
import concurrent.futures
import ctypes
import mmap
import os
import signal
import sys
import time

from harness import IS_CONTROL, LocalCluster, list_children, read_file, run_test, write_file

MOUNT_COUNT = 6
FILE_COUNT = 2


def map_file(path):
    write_file(path, b"old")
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 3)
    mapping[:] = b"new"
    return mapping


def signal_servers(cluster, signal_number):
    for process_id in cluster.list_server_pids().values():
        os.kill(process_id, signal_number)


def check_syncfs():
    cluster = LocalCluster(3)
    mounts = [cluster.add_mount() for _ in range(MOUNT_COUNT)]
    if "--all-processes" not in sys.argv:
        mounts += [cluster.add_mount(options="sync_barrier") for _ in range(MOUNT_COUNT)]
    roots = [os.open(mount.path, os.O_RDONLY) for mount in mounts]
    mappings = [map_file(f"{mount.path}/{mount.name}-{index}") for mount in mounts for index in range(FILE_COUNT)]
    time.sleep(2.5)  # The watches get their long term, so that no watchdog begins a writeback.
    signal_servers(cluster, signal.SIGSTOP)
    # These mounts do not even begin the save.
    for mount in mounts[::2]:
        os.kill(mount.process_id, signal.SIGSTOP)
    pool = concurrent.futures.ThreadPoolExecutor(len(mounts))
    calls = [pool.submit(ctypes.CDLL(None).syncfs, root) for root in roots]
    time.sleep(0.1)
    for mount in mounts:
        for process_id in list_children(mount.process_id) if "--all-processes" in sys.argv and not IS_CONTROL else []:
            os.kill(process_id, signal.SIGKILL)
        os.kill(mount.process_id, signal.SIGCONT if IS_CONTROL else signal.SIGKILL)
    if IS_CONTROL:
        signal_servers(cluster, signal.SIGCONT)
    results = [call.result(timeout=60) for call in calls]
    signal_servers(cluster, signal.SIGCONT)
    if IS_CONTROL:
        return any(results) and f"syncfs failed without a kill: results={results}"
    # The kernel's flusher may have saved a mount's stores before the servers stopped.
    reader = cluster.mount_volume()
    for mount, result in zip(mounts, results):
        paths = [f"{reader}/{mount.name}-{index}" for index in range(FILE_COUNT)]
        if result == 0 and any(read_file(path) != b"new" for path in paths):
            return f"syncfs succeeded, but not all of {len(mappings)} mappings were saved: results={results}"


run_test(check_syncfs)
