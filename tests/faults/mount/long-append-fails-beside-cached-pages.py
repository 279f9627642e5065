"""A long append uses a slow link, while another mount calls sendfile on the file and overwrites one byte.

Every call must succeed. With --append the other mount appends instead. With --control it does not call sendfile.
"""
# Properties: seconds=35 timeout=170 variant=append
import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, LocalCluster, create_client_namespace, get_call_result, run_test, write_file


def check_append():
    cluster = LocalCluster(3)
    prefix, config = create_client_namespace("16mbit").prefix, cluster.write_client_config("10s")
    slow_path = cluster.mount_volume(prefix=prefix, config=config) + "/log"
    other_path = cluster.mount_volume(config=config) + "/log"
    write_file(other_path, b"i" * (2 * MIB))
    descriptor = os.open(other_path, os.O_RDWR | (os.O_APPEND if "--append" in sys.argv else 0))
    appender, sink = os.open(slow_path, os.O_WRONLY | os.O_APPEND), os.open("/dev/null", os.O_WRONLY)
    if not IS_CONTROL:
        os.sendfile(sink, descriptor, MIB, 4096)
    long_append = ThreadPoolExecutor(1).submit(get_call_result, os.write, appender, b"r" * (24 * MIB))
    results = Counter()
    while not long_append.done():
        if not IS_CONTROL:
            os.sendfile(sink, descriptor, MIB, 4096)
        results[get_call_result(os.pwrite, descriptor, b"o", MIB)] += 1
        time.sleep(0.2)
    description = f"the long append gave {long_append.result()}, and the other writes {dict(results)}"
    return {long_append.result(), *results} != {"success"} and f"{description}; st_size={os.stat(other_path).st_size}"


run_test(check_append)
