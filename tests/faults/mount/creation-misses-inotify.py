"""A mount misses the rename of a directory that it watches with inotify. Its own creation there must give an event.

With --control, a stat precedes the creation.
"""
# Properties: seconds=10
import ctypes
import os
import select

from harness import IS_CONTROL, Cluster, run_test

libc = ctypes.CDLL(None)
IN_MOVED_TO, IN_CREATE = 0x80, 0x100


def rename_into_directory(path):
    os.mknod(source := os.path.dirname(path) + ".source")
    os.rename(source, path)


CREATIONS = {
    "mkdir": os.mkdir,
    "mkfifo": os.mkfifo,
    "open": lambda path: os.open(path, os.O_CREAT),
    "rename": rename_into_directory,
}


def list_violations():
    cluster = Cluster(request_timeout="5m")
    cluster.create_volume(3)
    local, remote = cluster.mount_volume(), cluster.mount_volume()
    descriptors = {name: libc.inotify_init() for name in CREATIONS}
    for name, descriptor in descriptors.items():
        os.makedirs(f"{local}/old/{name}")
        assert libc.inotify_add_watch(descriptor, f"{local}/old/{name}".encode(), IN_CREATE | IN_MOVED_TO) > 0
    cluster[cluster.get_leader()].stop()
    violations = []
    for name, create in CREATIONS.items():
        os.rename(f"{remote}/old/{name}", f"{remote}/{name}")
        if IS_CONTROL:
            os.stat(f"{local}/{name}")
        create(f"{local}/{name}/new")
        if not select.select([descriptors[name]], [], [], 3)[0]:
            violations.append(f"{name} gave no event")
    return violations


run_test(list_violations)
