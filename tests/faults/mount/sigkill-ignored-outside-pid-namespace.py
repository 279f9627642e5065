"""During an outage, SIGKILL does not end a lookup whose caller is outside the mount's PID namespace."""
# Properties: seconds=20 timeout=170
import os
import subprocess
import time

from harness import IS_CONTROL, LocalCluster, log, require_within, run_test

PREFIX = [] if IS_CONTROL else ["unshare", "-p", "-f"]


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("first", prefix=PREFIX)
    return cluster


def start_blocked_lookup(path):
    """Returns the caller after 1 s, or None if the mount has answered from a lease."""
    caller = subprocess.Popen(["stat", path])
    time.sleep(1)
    return caller if caller.poll() is None else None


def check_promise(cluster):
    mount = cluster.mounts[0]
    os.stat(mount.path)
    mount.start_partition()
    caller = require_within(lambda: start_blocked_lookup(mount.path + "/missing"), 90, "a lookup blocks")
    caller.kill()
    start_time = time.monotonic()
    try:
        caller.wait(timeout=10)
    except subprocess.TimeoutExpired:
        log("stat is still blocked 10 s after SIGKILL")
        return True
    log(f"stat ended {time.monotonic() - start_time:.2f} s after SIGKILL")
    return False


run_test(check_promise, start_cluster())
