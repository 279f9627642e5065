"""A mount reads a file whose access time is old, just as its set loses the majority. The mount then gets SIGTERM. With
--control, the access time is recent.

Promise: on SIGTERM the process exits, and "After 30 s it gives up, and exits with an error" (docs/mount.md).

Trigger: one pending access time update and an outage. The process stays for request_timeout, which is 5 min by
default, ignores further SIGTERMs, and then exits with 0 although it has dropped the update.
"""
# Properties: seconds=60
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, Cluster, log, require, require_timing, run_test, signal_processes, write_file

MAX_EXIT_SECONDS = 45


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(3)
    write_file(path := cluster.mount_volume() + "/input", b"content")
    if not IS_CONTROL:
        os.utime(path, (1e9, 1e9))
    mount = cluster.add_mount()
    follower_ids = [cluster[name].process.pid for name in cluster.list_members()[1:]]
    descriptor = os.open(mount.path + "/input", os.O_RDONLY | os.O_DIRECT)
    signal_processes(follower_ids, signal.SIGSTOP)
    start_time = time.monotonic()
    # A read that has missed the lease waits for request_timeout.
    reader = ThreadPoolExecutor().submit(os.read, descriptor, 7)
    require_timing(wait([reader], 1).done, "the leader's read lease ended before the read")
    require(reader.result() == b"content", "the read returned other content")
    os.close(descriptor)
    require_timing(time.monotonic() - start_time < 1, "the leader's read lease ended before the close")
    mount.process.terminate()
    try:
        log(f"the mount exited with {mount.process.wait(MAX_EXIT_SECONDS)} after {time.monotonic() - start_time:.1f} s")
    except subprocess.TimeoutExpired:
        return f"the mount is still running {MAX_EXIT_SECONDS} s after SIGTERM"


run_test(check_promise)
