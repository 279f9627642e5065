"""A move is blocked, so creations in the old parent of another moved directory pause to let it proceed. They must not
pause while they hold that parent's lock, because lookups and renames then queue behind them.

--link uses link instead of open(O_CREAT). With --control no move is blocked.
"""
# Properties: seconds=40 timeout=300 variant=link
import concurrent.futures
import os
import sys
import time

from harness import IS_CONTROL, DirectoryLock, LocalCluster, get_call_result, log, run_test, write_file

# A pause lasts as long as the move has so far. One under the lock would follow one in the path walk, and take 20 s.
MOVE_AGE_SECONDS, MAX_LOOKUP_SECONDS = 10, 15


def create_name(directory):
    if "--link" in sys.argv:
        os.link(os.path.dirname(directory) + "/source", directory + "/created")
    else:
        os.close(os.open(directory + "/created", os.O_CREAT | os.O_WRONLY))


def check_lookups():
    cluster = LocalCluster(3)
    remote, local = cluster.mount_volume("remote"), cluster.mount_volume("local")
    parents = ["locked", "unlocked"]
    for path in ["locked/job", "unlocked/job", "new"]:
        os.makedirs(f"{remote}/{path}")
    write_file(remote + "/source", b"")
    descriptors = [os.open(f"{local}/{parent}/job", os.O_RDONLY) for parent in parents]
    lock = DirectoryLock(cluster, local + "/locked")
    if not IS_CONTROL:
        lock.acquire()
    for parent in parents:
        os.rename(f"{remote}/{parent}/job", f"{remote}/new/{parent}")
    os.stat("..", dir_fd=descriptors[1])
    time.sleep(MOVE_AGE_SECONDS)
    creation, max_duration = concurrent.futures.ThreadPoolExecutor().submit(create_name, local + "/unlocked"), 0.0
    while concurrent.futures.wait([creation], 0.1).not_done:
        start_time = time.monotonic()
        get_call_result(os.stat, local + "/unlocked/missing")
        max_duration = max(max_duration, time.monotonic() - start_time)
    creation.result()
    lock.release()
    log(f"{max_duration=:.1f}")
    return max_duration > MAX_LOOKUP_SECONDS and f"a lookup beside the paused creation took {max_duration:.1f} s"


run_test(check_lookups)
