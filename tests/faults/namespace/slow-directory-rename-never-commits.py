"""A client with a round trip of 300 ms renames a directory into a deep one. Nothing conflicts, so it must succeed.

With --control the destination is shallow.
"""
# Properties: seconds=55 needs=tun
import os
import time

from harness import IS_CONTROL, BridgedCluster, get_call_result, log, run_test

DEPTH = 2 if IS_CONTROL else 20


def check_promise():
    cluster = BridgedCluster(3, request_timeout="35s")
    root = cluster.mount_volume()
    os.mkdir(root + "/source")
    os.makedirs(destination := root + "/level" * DEPTH)
    descriptor = os.open(destination, os.O_RDONLY)
    cluster.add_delay("m0", 150)
    start_time = time.monotonic()
    result = get_call_result(lambda: os.rename(root + "/source", "source", dst_dir_fd=descriptor))
    log(f"rename to depth={DEPTH}: {result} after {time.monotonic() - start_time:.0f} s")
    return result != "success"


run_test(check_promise)
