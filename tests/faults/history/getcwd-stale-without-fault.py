"""With no fault, getcwd must give the new path once another mount's rename has returned.

With --control, the mount that has the working directory renames it itself.
"""
import ctypes
import os
import time
from concurrent.futures import ThreadPoolExecutor

# Properties: seconds=110 timeout=150
from harness import IS_CONTROL, LocalCluster, log, run_test

CLONE_FS = 0x200


def measure_stale_time(expected_path, timeout):
    start, results = time.monotonic(), set()
    while time.monotonic() - start < timeout:
        try:
            path = os.getcwd()
        except OSError as error:
            path = error.strerror
        if path == expected_path:
            break
        results.add(path.split("/m1/")[-1])
        time.sleep(0.05)
    return time.monotonic() - start, results


def check_case(mounts, case):
    other, own = (f"{mount}/{case}" for mount in mounts)
    mover = own if IS_CONTROL else other
    os.makedirs(f"{other}/old/work")
    if case == "thread":
        assert ctypes.CDLL(None).unshare(CLONE_FS) == 0
    os.chdir(f"{own}/old/work")
    if case.startswith("fchdir"):
        saved_directory = os.open(".", os.O_RDONLY)
        os.chdir("/")
    os.rename(f"{mover}/old", f"{mover}/new")
    if case.startswith("fchdir"):
        os.fchdir(saved_directory)
    stale_time, results = measure_stale_time(f"{own}/new/work", timeout=50)
    log(f"{case}: getcwd was wrong for {stale_time:.1f} s (observed for at most 50 s): {sorted(results)}")
    os.chdir("/")
    return stale_time > 3


def check_working_directories():
    cluster = LocalCluster(3)
    mounts = [cluster.mount_volume() for _ in range(2)]
    time.sleep(16)  # The documents exclude the 15 s after a change of leader.
    violation_count = sum(check_case(mounts, case) for case in ("process", "fchdir1", "fchdir2"))
    return violation_count + ThreadPoolExecutor().submit(check_case, mounts, "thread").result()


run_test(check_working_directories)
