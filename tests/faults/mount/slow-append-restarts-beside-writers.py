"""One append outlasts request_timeout over a slow link, while other mounts append to the file and overwrite it.

Every call must succeed, and the append must stay whole and be sent at most 3 times.
With --truncate a truncation to the initial size replaces the overwrite. With --control there are no other writers.
"""
# Properties: seconds=25 timeout=170 variant=truncate
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    IS_CONTROL,
    MIB,
    LocalCluster,
    count_sent_bytes,
    create_client_namespace,
    get_call_result,
    log,
    read_file,
    run_test,
    write_file,
)

RECORD = b"r" * (32 * MIB)


def check_append():
    cluster = LocalCluster(3)
    prefix, config = create_client_namespace("16mbit").prefix, cluster.write_client_config("10s")
    slow_path = cluster.mount_volume(prefix=prefix, config=config) + "/log"
    append_path, overwrite_path = (cluster.mount_volume(config=config) + "/log" for _ in range(2))
    write_file(append_path, bytes(2 * MIB))
    pool = ThreadPoolExecutor(3)
    long_append = pool.submit(get_call_result, os.write, os.open(slow_path, os.O_WRONLY | os.O_APPEND), RECORD)

    def write_repeatedly(path, flags, function, *arguments):
        descriptor, results = os.open(path, os.O_WRONLY | flags), []
        while not IS_CONTROL and not long_append.done():
            results.append(get_call_result(function, descriptor, *arguments))
            time.sleep(0.05)
        return results

    appends = pool.submit(write_repeatedly, append_path, os.O_APPEND, os.write, b"a")
    change = (os.ftruncate, 2 * MIB) if "--truncate" in sys.argv else (os.pwrite, b"o", MIB)
    overwrites = pool.submit(write_repeatedly, overwrite_path, 0, *change)
    results = [{long_append.result()}, set(appends.result()), set(overwrites.result())]
    sent_bytes = count_sent_bytes(prefix)
    description = f"the long append, the short appends and the overwrites gave {results}, with sent_bytes={sent_bytes}"
    log(description)
    if set().union(*results) != {"success"} or sent_bytes > 3 * len(RECORD):
        return description
    if "--truncate" in sys.argv:
        return None
    content = read_file(append_path)[2 * MIB :]
    is_correct = RECORD in content and content.replace(RECORD, b"", 1) == b"a" * len(appends.result())
    return not is_correct and "the file does not have each append exactly once and whole"


run_test(check_append)
