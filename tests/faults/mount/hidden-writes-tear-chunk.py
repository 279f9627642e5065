"""Two mounts overwrite one range at the same time, each with one call of 1,000 buffers. The range must then have the
bytes of one call. The mounts may not trace the callers. With --control, they may.
"""
# Properties: seconds=5
import os
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, read_file, run_test, write_file

ROUND_COUNT, BUFFER_COUNT = 300, 1000


def check_writes():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    prefix = [] if IS_CONTROL else ["setpriv", "--bounding-set", "-sys_ptrace"]
    paths = [cluster.mount_volume(prefix=prefix) + "/file" for _ in range(2)]
    write_file(paths[0], bytes(2 * BUFFER_COUNT))
    descriptors = {byte: os.open(path, os.O_WRONLY) for byte, path in zip((b"a", b"b"), paths)}
    executor = ThreadPoolExecutor(2)
    for index in range(ROUND_COUNT):
        writes = [executor.submit(os.pwritev, item, [byte] * BUFFER_COUNT, 0) for byte, item in descriptors.items()]
        sizes = [write.exception() or write.result() for write in writes]
        if sizes == [BUFFER_COUNT] * 2 and len(set(read_file(paths[0])[:BUFFER_COUNT])) > 1:
            return f"the range has bytes of both writes in round {index}"


run_test(check_writes)
