"""A process that holds flock locks on many files exits. After waitpid, another mount tries to take the locks.

The control has 10 files.
"""
import concurrent.futures
import fcntl
import os
import time

# Properties: seconds=100 cores=2
from harness import IS_CONTROL, LocalCluster, log, run_test

FILE_COUNT = 10 if IS_CONTROL else 5000


def check_promise():
    cluster = LocalCluster(3, capacity="1GiB")
    holder_point = cluster.mount_volume("holder")
    other_point = cluster.mount_volume("other")
    for index in range(FILE_COUNT):
        os.mknod(f"{holder_point}/{index}")

    def is_refused(descriptor):
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        return False

    descriptors = [os.open(f"{other_point}/{index}", os.O_RDONLY) for index in range(0, FILE_COUNT, FILE_COUNT // 10)]
    pool = concurrent.futures.ThreadPoolExecutor(len(descriptors))
    refusal_counts = []
    for _ in range(3):
        if (process_id := os.fork()) == 0:
            for index in range(FILE_COUNT):
                fcntl.flock(os.open(f"{holder_point}/{index}", os.O_RDONLY), fcntl.LOCK_EX)
            os._exit(0)
        os.waitpid(process_id, 0)
        refusal_counts.append(sum(pool.map(is_refused, descriptors)))
        time.sleep(2)
    log(f"refused locks of {len(descriptors)} in each round: {refusal_counts}")
    return [f"{sum(refusal_counts)} locks were refused after their holder had exited"] if any(refusal_counts) else []


run_test(check_promise)
