"""Growing a mapped file deadlocks two mounts for 15 s if the other calls futimens and pwrite. Nothing shrinks.

With --control: no futimens.
"""
import mmap
import multiprocessing
import os
import random
import time

# Properties: seconds=20 timeout=170
from harness import IS_CONTROL, LocalCluster, log, run_test

DURATION_SECONDS = 20


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("first")
    cluster.add_mount("second")
    return cluster


def load_header(path, deadline):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 4096)
    while time.monotonic() < deadline:
        mapping[100]
        time.sleep(random.uniform(0, 0.002))


def write_header(path, deadline):
    descriptor = os.open(path, os.O_RDWR)
    while time.monotonic() < deadline:
        if not IS_CONTROL:
            os.utime(descriptor)
        os.pwrite(descriptor, b"x", 200)
        time.sleep(random.uniform(0, 0.002))


def check_promise(cluster):
    first_path, second_path = (mount.path + "/table" for mount in cluster.mounts)
    with open(first_path, "wb") as file:
        file.write(bytes(8192))
    deadline = time.monotonic() + DURATION_SECONDS
    for function in (load_header, write_header):
        multiprocessing.get_context("fork").Process(target=function, args=(second_path, deadline)).start()
    descriptor = os.open(first_path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 4096)
    call_count = 0
    while (start_time := time.monotonic()) < deadline:
        call_count += 1
        mapping[0] = call_count % 256
        try:
            os.ftruncate(descriptor, 8192 + 1000 * call_count)
        except OSError as error:
            log(f"ftruncate {call_count}: {error.strerror} after {time.monotonic() - start_time:.1f} s")
            return True
        time.sleep(random.uniform(0, 0.004))
    log(f"{call_count} calls of ftruncate succeeded")
    return False


run_test(check_promise, start_cluster())
