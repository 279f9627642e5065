"""A project's usage stays near its quota.

Trigger: a program extends a file to four times the quota, and fills it through a shared mapping.
With --control, it uses `write`.
"""
# Properties: seconds=10
import json
import mmap
import os
import signal

from harness import IS_CONTROL, MIB, LocalCluster, run_test

LIMIT = 4 * MIB


def fill_file(path):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, 4 * LIMIT)
    if IS_CONTROL:
        os.write(descriptor, b"x" * 4 * LIMIT)
    else:
        mapping = mmap.mmap(descriptor, 4 * LIMIT)
        mapping.write(b"x" * 4 * LIMIT)
        mapping.flush()


def check_promise():
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/project", "--max-bytes", LIMIT)
    path = cluster.mount_volume() + "/project/mapped"
    # A refused store would raise SIGBUS.
    if (pid := os.fork()) == 0:
        try:
            fill_file(path)
        finally:
            os.kill(os.getpid(), signal.SIGKILL)
    os.waitpid(pid, 0)
    used_bytes = json.loads(cluster.run_checked("project", "list", "--json").stdout)["projects"][0]["used_bytes"]
    if used_bytes > 2 * LIMIT:
        return f"the project has {used_bytes=} with {LIMIT=}"


run_test(check_promise)
