"""During an outage, concurrent calls on a locked file time out one after another: the last waits N request_timeouts.

With --control, the file is not locked.
"""

import concurrent.futures
import errno
import fcntl
import os
import signal
import time

# Properties: seconds=45 timeout=170
from harness import IS_CONTROL, LocalCluster, log, require, run_test

REQUEST_TIMEOUT_SECONDS = 3
THREAD_COUNT = 8


def check_promise():
    cluster = LocalCluster(3)
    client = cluster.connect_client(f"{REQUEST_TIMEOUT_SECONDS}s")
    file = client.open_file("/file", os.O_RDWR | os.O_CREAT)
    if not IS_CONTROL:
        require(client.library.lock_file(file, fcntl.F_WRLCK, 0) == 0, "shoal_lock_file failed")
    for process_id in cluster.list_server_pids().values():
        os.kill(process_id, signal.SIGSTOP)
    time.sleep(14)  # The lock's renewal is then overdue.

    def measure_write(offset):
        start_time = time.monotonic()
        result = client.library.write_range(file, b"x", offset)
        require(result == -errno.ETIMEDOUT, f"shoal_pwrite returned {result}")
        return round(time.monotonic() - start_time)

    with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as pool:
        durations = sorted(pool.map(measure_write, range(THREAD_COUNT)))
    log(f"request_timeout={REQUEST_TIMEOUT_SECONDS} s; the writes failed after {durations} s")
    return durations[-1] > 3 * REQUEST_TIMEOUT_SECONDS


run_test(check_promise)
