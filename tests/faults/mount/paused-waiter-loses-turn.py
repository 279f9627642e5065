"""Two mounts wait for a lock, and the earlier one is paused for 8 s. It resumes before the release, and must be first.

With --control, no mount is paused.
"""
# Properties: seconds=25 timeout=170
import fcntl
import os
import queue
import signal
import time

from harness import IS_CONTROL, LocalCluster, run_test, start_thread


def check_order():
    cluster = LocalCluster(3)
    mounts = [cluster.add_mount() for _ in range(3)]
    holder, earlier, later = (os.open(mount.path + "/file", os.O_CREAT | os.O_WRONLY) for mount in mounts)
    grants = queue.Queue()

    def wait_for_lock(descriptor):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        grants.put(descriptor)

    fcntl.flock(holder, fcntl.LOCK_EX)
    for descriptor in (earlier, later):
        start_thread(wait_for_lock, descriptor)
        time.sleep(2)
    if not IS_CONTROL:
        os.kill(mounts[1].process_id, signal.SIGSTOP)
    time.sleep(8)
    os.kill(mounts[1].process_id, signal.SIGCONT)
    time.sleep(2)
    fcntl.flock(holder, fcntl.LOCK_UN)
    return grants.get(timeout=60) != earlier and "the later waiter got the lock first"


run_test(check_order)
