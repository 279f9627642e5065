"""A mount is killed after it has synced its store to a shared mapping. Another mount's mapping must stay usable.

With --populate, a later mmap with MAP_POPULATE must return, and the mount must not log each repetition of a read.
With --control, the mount is not killed.
"""
# Properties: seconds=20 timeout=170 variant=populate
import mmap
import os
import signal
import sys

from harness import IS_CONTROL, LocalCluster, require, run_test, wait_until, write_file
from harness.mappings import check_load


def check_populate(path):
    descriptor = os.open(path, os.O_RDWR)
    if (process_id := os.fork()) == 0:
        mmap.mmap(descriptor, 0, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE)
        os._exit(0)
    if wait_until(lambda: os.waitpid(process_id, os.WNOHANG)[0], 5):
        return None
    os.kill(process_id, signal.SIGKILL)
    os.waitpid(process_id, 0)
    return "mmap with MAP_POPULATE did not return within 5 s"


def check_survivor():
    cluster = LocalCluster(3)
    mounts = [cluster.add_mount() for _ in range(2)]
    write_file(mounts[0].path + "/file", bytes(4096))
    faulty, survivor = (mmap.mmap(os.open(mount.path + "/file", os.O_RDWR), 0) for mount in mounts)
    require(survivor[0] == 0, "the new file is not zero")
    faulty[0] = 1
    faulty.flush()
    if not IS_CONTROL:
        os.kill(mounts[0].process_id, signal.SIGKILL)
    violation = check_load(survivor, 0, 1)
    if "--populate" in sys.argv:
        violation = check_populate(mounts[1].path + "/file")
    message_count = mounts[1].read_log().count("request of thread")
    return f"the mount logged {message_count} failed requests" if message_count > 100 else violation


run_test(check_survivor)
