"""A mount with write_behind gets SIGTERM while a written file is open. After its exit, no stat may wait for its lease.

With --control, the file is closed first.
"""
# Properties: seconds=20
import os
import time

from harness import IS_CONTROL, Cluster, log, require, run_test
from harness.buffering import open_tail

MAX_STAT_SECONDS = 8


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    observer, mount = cluster.mount_volume(), cluster.add_mount(options="write_behind")
    descriptor = os.open(mount.path + "/log", os.O_CREAT | os.O_WRONLY)
    open_tail(descriptor)
    if IS_CONTROL:
        os.close(descriptor)
    mount.process.terminate()
    require(mount.process.wait(60) == 0, "the mount exited with an error")
    start_time = time.monotonic()
    os.stat(observer + "/log")
    duration = time.monotonic() - start_time
    log(description := f"after the mount had exited with 0, stat on another mount took {duration:.1f} s")
    return duration > MAX_STAT_SECONDS and description


run_test(check_promise)
