"""A file shrinks while a stalled fallocate makes the kernel ignore its size. An lseek and an extension follow.

A load from its new last page must succeed. The callers are outside the mount's PID namespace, except with --control.
With --stat, there is also an fstat during the stall.
"""
# Properties: seconds=10 timeout=200 variant=stat
import mmap
import os
import signal
import sys

from harness import IS_CONTROL, LocalCluster, run_test, write_file
from harness.mappings import check_load
from harness.stalled_call import StalledCall

FILE_SIZE, TRUNCATED_SIZE = 4 * mmap.PAGESIZE, 100


def check_last_page():
    cluster = LocalCluster(3)
    local = cluster.mount_volume(prefix=[] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"])
    remote_path, stopped_mount = cluster.mount_volume() + "/file", cluster.add_mount()
    write_file(remote_path, b"")
    os.truncate(remote_path, FILE_SIZE)
    descriptor = os.open(local + "/file", os.O_RDONLY)
    allocation = StalledCall(os.posix_fallocate, os.open(local + "/file", os.O_WRONLY), 0, 1)
    os.open(stopped_mount.path + "/file", os.O_RDONLY)  # The reply to the fallocate waits for this mount.
    os.kill(stopped_mount.process_id, signal.SIGSTOP)
    allocation.start_call(b"fuse_file_fallocate")
    with allocation.stall_process():
        os.kill(stopped_mount.process_id, signal.SIGCONT)
        os.truncate(remote_path, TRUNCATED_SIZE)
        if "--stat" in sys.argv:
            os.fstat(descriptor)
    allocation.wait_for_success()
    if (size := os.lseek(descriptor, 0, os.SEEK_END)) != TRUNCATED_SIZE:
        return f"SEEK_END gave {size=} after the truncation to {TRUNCATED_SIZE}"
    os.pwrite(os.open(remote_path, os.O_WRONLY), b"x", FILE_SIZE - 1)
    return check_load(mmap.mmap(descriptor, 0, prot=mmap.PROT_READ), FILE_SIZE - 1, ord("x"))


run_test(check_last_page)
