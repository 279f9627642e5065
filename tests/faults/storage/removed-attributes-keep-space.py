"""A set that extended attributes have filled must accept writes after their removal.

With --control, their files are unlinked instead.
"""
# Properties: seconds=40 needs=loop
import errno
import os

from harness import IS_CONTROL, MIB, Cluster, log, require, run_test, wait_until

VALUE_SIZE = 50_000


def check_promise():
    cluster = Cluster("90s", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, 256)
    cluster.create_volume(3)
    client, paths = cluster.connect_client(), []
    while True:
        path, value = f"/file{len(paths)}", os.urandom(VALUE_SIZE)
        if result := client.publish_file(path) or client.setxattr(path, "user.a", value, VALUE_SIZE, 0):
            break
        paths.append(path)
    require(result == -errno.ENOSPC, f"result={result}")
    log(f"file_count={len(paths)} free_mib={cluster.get_free_mib('s1')}")
    for path in paths:
        require((client.unlink(path) if IS_CONTROL else client.removexattr(path, "user.a")) == 0, "a removal failed")
    has_space = wait_until(lambda: client.publish_file("/new", bytes(20 * MIB)) == 0, 60, 5)
    log(f"free_mib={cluster.get_free_mib('s1')}")
    if not has_space:
        cluster.run_admin("status")
        return "60 s after the removal of all attributes, a set with only empty files refuses 20 MiB"


run_test(check_promise)
