"""Another mount has moved a directory, whose old parent the kernel has locked. Creating its new name must give EEXIST.

With --control nothing is locked.
"""
# Properties: seconds=15 timeout=200
import os

from harness import IS_CONTROL, DirectoryLock, LocalCluster, get_call_result, run_test, write_file


def check_creations():
    cluster = LocalCluster(3)
    remote, local = cluster.mount_volume("remote"), cluster.mount_volume("local")
    write_file(local + "/file", b"")
    creations = {
        "mkdir": os.mkdir,
        "mkfifo": os.mkfifo,
        "symlink": lambda path: os.symlink("target", path),
        "link": lambda path: os.link(local + "/file", path),
    }
    for name in creations:
        os.makedirs(f"{local}/old/{name}")
    if not IS_CONTROL:
        DirectoryLock(cluster, local + "/old").acquire()
    results = {}
    for name, create in creations.items():
        os.rename(f"{remote}/old/{name}", f"{remote}/{name}")
        results[name] = get_call_result(create, f"{local}/{name}")
    return set(results.values()) != {"EEXIST"} and f"the calls gave {results}"


run_test(check_creations)
