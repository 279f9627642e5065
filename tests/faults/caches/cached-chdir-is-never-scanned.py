"""A process enters a directory that the kernel has cached, just after the mount's periodic scan of /proc, and the mount
then stays idle. A minute later another mount renames the directory. getcwd must give the new path.

Each of the mounts has its own offset from the scan. With --control, the process calls statfs after its chdir, and looks
up a missing name.
"""
# Properties: seconds=110
import concurrent.futures
import multiprocessing
import os
import time

from harness import IS_CONTROL, LocalCluster, run_test

SCAN_PERIOD_SECONDS, IDLE_SECONDS, MOUNT_COUNT = 15, 65, 12


def enter_directory(path, last_walk_time):
    time.sleep(last_walk_time - 3 - time.monotonic())
    while time.monotonic() < last_walk_time:
        os.stat(path + "/.")
        time.sleep(0.002)
    time.sleep(0.1)
    os.chdir(path)
    if IS_CONTROL:
        os.path.exists("missing")
        time.sleep(0.5)
        os.stat(".")


def check_paths():
    cluster = LocalCluster(3)
    remote, workers, calls = cluster.mount_volume(), [], []
    for index in range(MOUNT_COUNT):
        os.mkdir(f"{remote}/old{index}")
        path = f"{cluster.mount_volume()}/old{index}"
        last_walk_time = time.monotonic() + SCAN_PERIOD_SECONDS - 0.14 + 0.01 * index
        workers.append(concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork")))
        calls.append(workers[-1].submit(enter_directory, path, last_walk_time))
    for call in calls:
        call.result()
    time.sleep(IDLE_SECONDS)
    for index in range(MOUNT_COUNT):
        os.rename(f"{remote}/old{index}", f"{remote}/new{index}")
    violations = []
    for delay in 0, 20:
        time.sleep(delay)
        if count := sum("/old" in worker.submit(os.getcwd).result() for worker in workers):
            violations.append(f"getcwd gave the old path on {count} mounts, {delay} s after the rename")
    return violations


run_test(check_paths)
