"""One mount appends 1,000 buffers with each writev, while another keeps appending single bytes. Each successful call
must be contiguous. The first mount may not trace the caller. With --control, it may.
"""
# Properties: seconds=5
import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, get_call_result, read_file, run_test

CALL_COUNT, BUFFER_COUNT = 100, 1000


def check_appends():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    prefix = [] if IS_CONTROL else ["setpriv", "--bounding-set", "-sys_ptrace"]
    paths = [cluster.mount_volume(prefix=prefix) + "/log", cluster.mount_volume() + "/log"]
    descriptor, other_descriptor = (os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for path in paths)
    executor = ThreadPoolExecutor(1)
    for index in range(CALL_COUNT):
        buffers = [bytes([index + 1])] * BUFFER_COUNT
        append = executor.submit(os.writev, descriptor, buffers)
        while not append.done():
            get_call_result(os.write, other_descriptor, b"\xff")
        with contextlib.suppress(OSError):  # An error is no wrong answer.
            if append.result() == BUFFER_COUNT and b"".join(buffers) not in read_file(paths[1]):
                return f"another mount's bytes are inside append {index}"


run_test(check_appends)
