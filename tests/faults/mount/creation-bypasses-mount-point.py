"""A mount misses two renames: q to r/q, then p/d to r/q/d. A new name in r/q/d/e must be in the tmpfs on p/d/e.

The leader is killed before the renames, so that they are not announced. With --control, a stat precedes each call.
"""
# Properties: seconds=20
import os

from harness import IS_CONTROL, Cluster, get_call_result, run_command, run_test, write_file

CREATIONS = {
    "mkdir": os.mkdir,
    "mkfifo": os.mkfifo,
    "symlink": lambda path: os.symlink("target", path),
    "open": lambda path: write_file(path, b""),
    "rename": lambda path: os.rename(os.path.dirname(path) + "/source", path),
}


def list_violations():
    cluster = Cluster(request_timeout="5m")
    cluster.create_volume(3)
    local, remote = cluster.mount_volume(), cluster.mount_volume()
    for name in CREATIONS:
        for path in ("p/d/e", "q", "r"):
            os.makedirs(f"{local}/{name}/{path}")
        run_command("mount", "-t", "tmpfs", "scratch", f"{local}/{name}/p/d/e")
    write_file(local + "/rename/p/d/e/source", b"")
    cluster[cluster.get_leader()].stop()
    for name in CREATIONS:
        os.rename(f"{remote}/{name}/q", f"{remote}/{name}/r/q")
        os.rename(f"{remote}/{name}/p/d", f"{remote}/{name}/r/q/d")
    violations = []
    for name, create in CREATIONS.items():
        mount_point = f"{local}/{name}/r/q/d/e"
        if IS_CONTROL:
            os.stat(mount_point)
        result = get_call_result(create, mount_point + "/new")
        local_names, remote_names = os.listdir(mount_point), os.listdir(f"{remote}/{name}/r/q/d/e")
        if (result, local_names, remote_names) != ("success", ["new"], []):
            violations.append(f"{name}: {result=} {local_names=} {remote_names=}")
    return violations


run_test(list_violations)
