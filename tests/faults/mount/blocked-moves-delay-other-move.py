"""Another mount moves open directories out of a parent that the kernel has locked. ".." from a moved directory with
another old parent must not wait for their moves. With --control nothing is locked.
"""
# Properties: seconds=10 timeout=200
import os
import time

from harness import IS_CONTROL, DirectoryLock, LocalCluster, require, run_test

# Each blocked move repeats its lookup for 2 s.
BLOCKED_MOVE_COUNT, MAX_DURATION_SECONDS = 12, 8


def check_move_duration():
    cluster = LocalCluster(3)
    remote, local = cluster.mount_volume("remote"), cluster.mount_volume("local")
    paths = [f"locked/{index}" for index in range(BLOCKED_MOVE_COUNT)] + ["unlocked/job"]
    for path in [*paths, "new"]:
        os.makedirs(f"{remote}/{path}")
    descriptors = [os.open(f"{local}/{path}", os.O_RDONLY) for path in paths]
    lock = DirectoryLock(cluster, local + "/locked")
    if not IS_CONTROL:
        lock.acquire()
    for path in paths:
        os.rename(f"{remote}/{path}", f"{remote}/new/{os.path.basename(path)}")
    start_time = time.monotonic()
    parent_status = os.stat("..", dir_fd=descriptors[-1])
    duration = time.monotonic() - start_time
    lock.release()
    require(parent_status.st_ino == os.stat(remote + "/new").st_ino, '".." is not the new parent')
    return duration > MAX_DURATION_SECONDS and f'stat of ".." took {duration:.1f} s'


run_test(check_move_duration)
