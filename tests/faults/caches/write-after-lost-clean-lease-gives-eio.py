"""A plain write fails with EIO after a pause of its mount, although the file was never mapped or locked.

A copy of the open file has left clean pages in the cache. With --control, the file is not copied.
"""

import os
import shutil
import signal
import threading

# Properties: seconds=20 timeout=170
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, get_call_result, log, read_file, require, run_test


def check_promise():
    cluster = LocalCluster(3)
    paused, healthy = cluster.add_mount(), cluster.mount_volume()
    descriptor = os.open(paused.path + "/output", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"first\n")
    if not IS_CONTROL:
        shutil.copyfile(paused.path + "/output", TEST_DIRECTORY + "/copy")  # It uses sendfile.
    os.kill(paused.process_id, signal.SIGSTOP)
    require(read_file(healthy + "/output") == b"first\n", "the healthy mount read other content")
    threading.Timer(0.5, os.kill, (paused.process_id, signal.SIGCONT)).start()
    result = get_call_result(os.write, descriptor, b"second\n")
    log(f"write after the pause: {result};", paused.read_log().splitlines()[-1])
    return result != "success"


run_test(check_promise)
