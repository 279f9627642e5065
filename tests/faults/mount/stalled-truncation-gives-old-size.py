"""stat must not give the former size while a truncation's caller has not applied its reply. It may wait or give EBUSY.

With --growth, the truncation extends it.
"""
# Properties: seconds=10 timeout=200 variant=growth
import concurrent.futures
import errno
import os
import signal
import sys
import time

from harness import LocalCluster, require_within, run_test, signal_processes, write_file
from harness.stalled_call import StalledCall

OLD_SIZE = 20_000
NEW_SIZE = 30_000 if "--growth" in sys.argv else 100


def check_size():
    cluster = LocalCluster(3)
    local_path, remote_path = (cluster.mount_volume() + "/file" for _ in range(2))
    write_file(remote_path, b"x" * OLD_SIZE)
    truncation = StalledCall(os.ftruncate, os.open(local_path, os.O_WRONLY), NEW_SIZE)
    time.sleep(1)  # The watch gets its long term after 2 s.
    server_ids = cluster.list_server_pids().values()
    signal_processes(server_ids, signal.SIGSTOP)
    truncation.start_call(b"fuse_do_setattr")
    with truncation.stall_process():
        signal_processes(server_ids, signal.SIGCONT)
        require_within(lambda: os.stat(remote_path).st_size == NEW_SIZE, 60, "another mount sees the size")
        size = concurrent.futures.ThreadPoolExecutor().submit(os.path.getsize, local_path)
        concurrent.futures.wait([size], 1)
    truncation.wait_for_success()
    if error := size.exception():
        return error.errno != errno.EBUSY and f"stat failed: {error}"
    return size.result() != NEW_SIZE and f"stat gave size={size.result()} after another mount had seen {NEW_SIZE}"


run_test(check_size)
