"""A mount misses two renames. Creating an existing directory at its new path must give EEXIST, not ESTALE.

The directory has a mount point below it. No lock is contended. With --control the leader is not stopped.
"""
# Properties: seconds=10
import os

from harness import IS_CONTROL, Cluster, get_call_result, run_command, run_test

CALLS = {"mkdir": os.mkdir, "mkfifo": os.mkfifo, "symlink": lambda path: os.symlink("target", path)}


def list_violations():
    cluster = Cluster(request_timeout="5m")
    cluster.create_volume(3)
    local, remote = cluster.mount_volume(), cluster.mount_volume()
    for name in CALLS:
        for path in ("p/d/e", "q", "r"):
            os.makedirs(f"{local}/{name}/{path}")
        run_command("mount", "-t", "tmpfs", "scratch", f"{local}/{name}/p/d/e")
    if not IS_CONTROL:
        cluster[cluster.get_leader()].stop()
    violations = []
    for name, call in CALLS.items():
        os.rename(f"{remote}/{name}/q", f"{remote}/{name}/r/q")
        os.rename(f"{remote}/{name}/p/d", f"{remote}/{name}/r/q/d")
        if (result := get_call_result(call, f"{local}/{name}/r/q/d")) != "EEXIST":
            violations.append(f"{name}: {result=}")
    return violations


run_test(list_violations)
