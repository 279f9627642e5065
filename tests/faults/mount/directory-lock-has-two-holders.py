"""Two mounts take an exclusive flock on one directory. With --control they lock a regular file."""
# Properties: seconds=5
import fcntl
import os

from harness import IS_CONTROL, LocalCluster, run_test


def check_promise():
    cluster = LocalCluster(3)
    paths = [f"{cluster.mount_volume(name)}/locked" for name in ("first", "second")]
    (os.mknod if IS_CONTROL else os.mkdir)(paths[0])
    holder, contender = (os.open(path, os.O_RDONLY) for path in paths)
    fcntl.flock(holder, fcntl.LOCK_EX)
    try:
        fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return None
    return "both mounts hold the exclusive lock"


run_test(check_promise)
