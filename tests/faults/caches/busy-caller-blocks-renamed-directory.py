"""A process looks up a directory and then only computes, so it never shows that it has applied the entry timeout.
After another mount has renamed that directory, a lookup of its new name must still return. With --control, it sleeps.
"""
# Properties: seconds=8 cores=2
import concurrent.futures
import multiprocessing
import os
import time

from harness import IS_CONTROL, LocalCluster, require_within, run_test
from harness.kernel_cache import METRICS_OPTION, call_until_cached


def look_up_and_compute(parent, has_looked_up):
    os.open("old", os.O_PATH, dir_fd=parent)  # The kernel then cannot evict the dentry.
    call_until_cached(lambda: os.stat("old", dir_fd=parent))
    # mkdir always revalidates its last name, and sends no further request.
    try:
        os.mkdir("old", dir_fd=parent)
    except FileExistsError:
        has_looked_up.value = True
    while True:
        if IS_CONTROL:
            time.sleep(1)


def check_calls():
    cluster = LocalCluster(3)
    remote, local = cluster.add_mount(), cluster.add_mount(options=METRICS_OPTION)
    os.makedirs(remote.path + "/parent/old")
    time.sleep(1.5)  # Only an unchanged directory gets a read lease.
    parent, has_looked_up = os.open(local.path + "/parent", os.O_PATH), multiprocessing.RawValue("b")
    multiprocessing.Process(target=look_up_and_compute, args=(parent, has_looked_up), daemon=True).start()
    require_within(lambda: has_looked_up.value, 60, "the process has looked up the directory")
    os.rename(remote.path + "/parent/old", remote.path + "/parent/new")
    call = concurrent.futures.ThreadPoolExecutor().submit(os.access, "new", os.F_OK, dir_fd=parent)
    if not concurrent.futures.wait([call], 30).done:
        return "the lookup of the new name did not return"
    if not call.result() or os.access("old", os.F_OK, dir_fd=parent):
        return "the directory has its old name"


run_test(check_calls)
