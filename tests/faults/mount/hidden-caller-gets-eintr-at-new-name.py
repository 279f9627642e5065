"""Calls on a renamed directory's new name must work outside the mount's pid namespace.

--control shares the namespace.
"""
# Properties: seconds=10
import os
import time

from harness import IS_CONTROL, LocalCluster, get_call_result, run_test

PREFIX = [] if IS_CONTROL else ["unshare", "-p", "-f", "--kill-child"]
CALLS = {
    "rename": (lambda path: os.rename(path, path + ".done"), "success"),
    "rmdir": (os.rmdir, "success"),
    "mkdir": (os.mkdir, "EEXIST"),
}


def list_violations():
    violations = []
    cluster = LocalCluster(3)
    mount, other = cluster.mount_volume(prefix=PREFIX), cluster.mount_volume()
    for name, (function, expected) in CALLS.items():
        os.makedirs(f"{other}/{name}/old")
        os.stat(f"{mount}/{name}/old")
        os.rename(f"{other}/{name}/old", f"{other}/{name}/new")
        time.sleep(2)
        if (actual := get_call_result(function, f"{mount}/{name}/new")) != expected:
            violations.append(f"{name}: expected {expected}, actual {actual}")
    return violations


run_test(list_violations)
