"""A page leaves a mount whose user may not read the file, while a truncation holds back the page's writeback.

A real-time thread keeps the truncating thread from running after its reply. Only a kernel before Linux 6.16 can lose
the store. With --control the mount may read the file.
"""
# Properties: seconds=10 cores=2 timeout=170
import ctypes
import mmap
import os
import signal
import time

from harness import (
    IS_CONTROL,
    LocalCluster,
    get_call_result,
    read_file,
    require_within,
    run_test,
    signal_processes,
    write_file,
)
from run import parse_version

SYNC_FILE_RANGE_WRITE = 2
PREEMPTION_SECONDS = 0.8


def start_process(cpu, function):
    if (process_id := os.fork()) == 0:
        os.sched_setaffinity(0, {cpu})
        function()
        os._exit(0)
    return process_id


def resume_and_occupy_cpu(process_ids):
    # A real-time thread can delay other tests, so only the affected kernels get one.
    if parse_version(os.uname().release) < [6, 16]:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    signal_processes(process_ids, signal.SIGCONT)
    deadline = time.monotonic() + PREEMPTION_SECONDS
    while time.monotonic() < deadline:
        pass


def check_store():
    reserved_cpu, *other_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, other_cpus)
    cluster = LocalCluster(3)
    server_ids = list(cluster.list_server_pids().values())
    capabilities = "-all,+sys_admin" + (",+dac_read_search" if IS_CONTROL else "")
    mount = cluster.add_mount("local", "allow_other,page_cache", prefix=["setpriv", "--bounding-set", capabilities])
    remote_path = cluster.mount_volume("remote") + "/file"
    write_file(remote_path, b"old".ljust(2 * mmap.PAGESIZE))
    os.chown(remote_path, 1000, 1000)
    os.chmod(remote_path, 0o600)
    remote_file = os.open(remote_path, os.O_RDONLY | os.O_DIRECT)
    file = os.open(mount.path + "/file", os.O_RDWR)
    mapping = mmap.mmap(file, mmap.PAGESIZE)
    time.sleep(2.5)  # The watch gets its long term, so that the watchdog removes no page.
    mapping[:3] = b"new"

    signal_processes(server_ids, signal.SIGSTOP)
    truncating_id = start_process(reserved_cpu, lambda: os.ftruncate(file, 2 * mmap.PAGESIZE - 1))
    require_within(lambda: b"fuse_do_setattr" in read_file(f"/proc/{truncating_id}/stack"), 60, "the SETATTR")
    assert ctypes.CDLL(None).sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE) == 0
    start_process(reserved_cpu, lambda: resume_and_occupy_cpu(server_ids))
    content = os.pread(remote_file, 3, 0)
    assert os.waitpid(truncating_id, 0)[1] == 0
    if content != b"new":
        return f"the store was lost: {content=}, msync gives {get_call_result(mapping.flush)}"
    return mapping.flush()


run_test(check_store)
