"""sendfile must return no zeros while a truncation's caller has not applied its reply. It may wait or give EBUSY."""
# Properties: seconds=10 timeout=200
import concurrent.futures
import os
import signal
import time

from harness import LocalCluster, require_within, run_test, signal_processes, write_file
from harness.races import try_send_file
from harness.stalled_call import StalledCall

FILE_SIZE, TRUNCATED_SIZE = 20_000, 100


def check_content():
    cluster = LocalCluster(3)
    local_path, remote_path = (cluster.mount_volume() + "/file" for _ in range(2))
    write_file(remote_path, b"x" * FILE_SIZE)
    descriptor = os.open(local_path, os.O_RDONLY)
    truncation = StalledCall(os.ftruncate, os.open(local_path, os.O_WRONLY), TRUNCATED_SIZE)
    time.sleep(1)  # The watch gets its long term after 2 s.
    server_ids = cluster.list_server_pids().values()
    signal_processes(server_ids, signal.SIGSTOP)
    truncation.start_call(b"fuse_do_setattr")
    with truncation.stall_process():
        signal_processes(server_ids, signal.SIGCONT)
        require_within(lambda: os.stat(remote_path).st_size == TRUNCATED_SIZE, 60, "another mount sees the size")
        copy = concurrent.futures.ThreadPoolExecutor().submit(try_send_file, descriptor)
        concurrent.futures.wait([copy], 1)
    truncation.wait_for_success()
    if zero_count := (copy.result() or b"").count(0):
        return f"sendfile returned zeros that the file never had: {zero_count=}"
    return try_send_file(descriptor) != b"x" * TRUNCATED_SIZE and "sendfile is wrong after the truncation has returned"


run_test(check_content)
