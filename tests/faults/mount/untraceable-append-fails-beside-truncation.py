"""An untraceable caller keeps appending 1 MiB while another mount keeps truncating the file. No call may fail.

Each append fills one request. With --split, the kernel splits it into two.
"""
# Properties: seconds=8 timeout=170 variant=split
import mmap
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, LocalCluster, run_test

CALL_COUNT = 60
PAGE_OFFSET = 16 if "--split" in sys.argv else 0


def append_records(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    record = memoryview(mmap.mmap(-1, PAGE_OFFSET + MIB))[PAGE_OFFSET:]
    return {os.write(descriptor, record) for _ in range(CALL_COUNT)}


def check_appends():
    cluster = LocalCluster(3)
    path = cluster.mount_volume(prefix=["setpriv", "--bounding-set", "-sys_ptrace"]) + "/log"
    other_descriptor = os.open(cluster.mount_volume() + "/log", os.O_WRONLY | os.O_CREAT)
    with ThreadPoolExecutor(1) as executor:
        appends = executor.submit(append_records, path)
        while not appends.done():
            os.ftruncate(other_descriptor, 0)
    result = appends.exception() or appends.result()
    return result != {MIB} and f"appends of {MIB} bytes gave {result}"


run_test(check_appends)
