"""Two mounts with modified pages beyond the new size truncate a file at the same moment.

With --control the pages are saved first. With --hidden-caller the mounts may not trace the callers.
"""
# Properties: seconds=25 timeout=170 variant=hidden-caller
import concurrent.futures
import mmap
import os
import sys

from harness import IS_CONTROL, LocalCluster, get_call_result, run_test, write_file

MIB = 1 << 20
ROUND_COUNT = 50


def check_truncations():
    cluster = LocalCluster(3)
    prefix = ["setpriv", "--bounding-set", "-sys_ptrace"] if "--hidden-caller" in sys.argv else []
    mounts = [cluster.add_mount(prefix=prefix) for _ in range(2)]
    write_file(mounts[0].path + "/table", bytes(3 * MIB))
    descriptors = [os.open(mount.path + "/table", os.O_RDWR) for mount in mounts]
    mappings = [mmap.mmap(descriptor, 1, offset=(index + 1) * MIB) for index, descriptor in enumerate(descriptors)]
    pool = concurrent.futures.ThreadPoolExecutor(2)
    for _ in range(ROUND_COUNT):
        for mapping in 2 * mappings:
            mapping[0] = 1
            if IS_CONTROL:
                mapping.flush()
        results = list(pool.map(lambda descriptor: get_call_result(os.ftruncate, descriptor, 100), descriptors))
        if set(results) != {"success"}:
            return f"a truncation failed: results={results}"
        os.ftruncate(descriptors[0], 3 * MIB)
    return None


run_test(check_truncations)
