"""pwritev2 with RWF_NOAPPEND on an O_APPEND descriptor succeeds, but appends instead of writing at its offset."""
# Properties: seconds=10 timeout=170 linux=6.9
import os

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, log, run_test

RWF_NOAPPEND = 0x20


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("first")
    return cluster


def update_header(path):
    """Returns the file's content, or None if the write was refused."""
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | (0 if IS_CONTROL else os.O_APPEND), 0o644)
    os.write(descriptor, b"count=0;record;")
    try:
        os.pwritev(descriptor, [b"count=1;"], 0, RWF_NOAPPEND)
    except OSError:
        return None
    os.fsync(descriptor)
    os.close(descriptor)
    with open(path, "rb") as file:
        return file.read()


def check_promise(cluster):
    expected = update_header(TEST_DIRECTORY + "/local")
    if expected is None:
        raise RuntimeError("RWF_NOAPPEND needs Linux 6.9")
    actual = update_header(cluster.mounts[0].path + "/log")
    log(f"local file system: {expected}\nmount: {actual}")
    return actual not in (None, expected)


run_test(check_promise, start_cluster())
