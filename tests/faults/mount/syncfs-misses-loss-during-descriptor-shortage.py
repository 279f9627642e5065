"""Stores to a mapping are lost while the mount can open no descriptor. The next syncfs must report the loss.

With --barrier the mount receives no SYNCFS. With --control the descriptor limit stays unchanged.
"""
# Properties: seconds=10 variant=barrier
import ctypes
import mmap
import os
import resource
import signal
import sys

from harness import IS_CONTROL, LocalCluster, get_call_result, require, run_test, write_file

OPTIONS = "sync_barrier" if "--barrier" in sys.argv else "rw"


def check_syncfs():
    cluster = LocalCluster(3)
    mount = cluster.add_mount(options=OPTIONS, config=cluster.write_client_config("5s"))
    write_file(mount.path + "/value", b"old")
    descriptor = os.open(mount.path + "/value", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 3)
    mapping[:] = b"new"
    limits = resource.prlimit(mount.process_id, resource.RLIMIT_NOFILE)
    if not IS_CONTROL:
        resource.prlimit(mount.process_id, resource.RLIMIT_NOFILE, (2, limits[1]))
    for process_id in cluster.list_server_pids().values():
        os.kill(process_id, signal.SIGSTOP)
    require(get_call_result(mapping.flush) != "success", "msync succeeded without a server")
    for process_id in cluster.list_server_pids().values():
        os.kill(process_id, signal.SIGCONT)
    cluster.wait_until_healthy()
    resource.prlimit(mount.process_id, resource.RLIMIT_NOFILE, limits)
    return ctypes.CDLL(None).syncfs(descriptor) == 0 and "syncfs succeeded after a failed writeback"


run_test(check_syncfs)
