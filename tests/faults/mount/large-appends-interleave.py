"""One mount appends 16 MiB with one write while another keeps appending single bytes. The 16 MiB must be contiguous.
With --control the write has 512 KiB. With --hidden-caller the mounts may not trace the caller.
"""
# Properties: seconds=10 timeout=170 variant=hidden-caller
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, LocalCluster, run_test

RECORD = b"r" * (512 << 10 if IS_CONTROL else 16 << 20)


def list_violations():
    cluster = LocalCluster(3)
    prefix = ["setpriv", "--bounding-set", "-sys_ptrace"] if "--hidden-caller" in sys.argv else []
    mount_points = [cluster.mount_volume(prefix=prefix) for _ in range(2)]
    for index in range(10):
        paths = [f"{mount_point}/log{index}" for mount_point in mount_points]
        first, second = (os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for path in paths)
        with ThreadPoolExecutor(1) as executor:
            append = executor.submit(os.write, first, RECORD)
            while not append.done():
                os.write(second, b"x")
        os.close(first)
        os.close(second)
        with open(paths[0], "rb") as file:
            if RECORD[: append.result()] != file.read().strip(b"x"):
                return ["another mount's bytes are inside one append"]
    return []


run_test(list_violations)
