"""The trigger that the tests slow-root-call-* share."""
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, require_timing, start_thread

HOLDER = """
import mmap, os, sys, time
descriptor = os.open("unrelated.log", os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, 4096)
mapping = mmap.mmap(descriptor, 4096)
for index in range(600):
    mapping[0] = index % 256
    print(flush=True)
    time.sleep(0.1)
"""


def start_slow_removal(cluster, directory):
    """Returns a process whose unlink holds the lock of the root of the mount of `directory` for about 12 s.

    The mount "third" fails while it has a modified page of a file. A truncation of that file waits for the page lease
    with the inode's lock, and the unlink waits for that lock.
    """
    root, third = os.path.dirname(directory), cluster.get_mount("third")
    holder = subprocess.Popen([sys.executable, "-c", HOLDER], cwd=third.path, stdout=subprocess.PIPE)
    holder.stdout.readline()
    descriptor = os.open(root + "/unrelated.log", os.O_WRONLY)
    time.sleep(2)
    if not IS_CONTROL:
        third.process.kill()
    start_thread(os.ftruncate, descriptor, 0)
    time.sleep(0.3)
    removal = subprocess.Popen(["unlink", "unrelated.log"], cwd=root)
    time.sleep(0.5)
    require_timing(IS_CONTROL or removal.poll() is None, "the unlink did not block")
    return removal
