"""Threads of one mount append to separate files over a slow link, so that each chunk is queued for over 10 s.

Every append must succeed, and the mount must send less than 1.5 times their total size.
With --control the writes are made without O_APPEND.
"""
# Properties: seconds=40 timeout=300
import os
from concurrent.futures import ThreadPoolExecutor

from harness import (
    IS_CONTROL,
    MIB,
    LocalCluster,
    count_sent_bytes,
    create_client_namespace,
    get_call_result,
    log,
    run_test,
)

FILE_COUNT = 32
RECORD = os.urandom(2 * MIB)


def check_appends():
    cluster = LocalCluster(3)
    namespace = create_client_namespace("16mbit")
    root = cluster.mount_volume(prefix=namespace.prefix)
    flags = os.O_WRONLY | os.O_CREAT | (0 if IS_CONTROL else os.O_APPEND)
    descriptors = [os.open(f"{root}/{index}", flags) for index in range(FILE_COUNT)]
    pool = ThreadPoolExecutor(FILE_COUNT)
    results = set(pool.map(lambda descriptor: get_call_result(os.write, descriptor, RECORD), descriptors))
    sent_bytes = count_sent_bytes(namespace.prefix)
    file_sizes = {os.fstat(descriptor).st_size for descriptor in descriptors}
    description = f"the appends gave {results}, with file_sizes={file_sizes} and sent_bytes={sent_bytes}"
    log(description)
    is_correct = results == {"success"} and file_sizes == {len(RECORD)}
    return (not is_correct or sent_bytes >= 1.5 * FILE_COUNT * len(RECORD)) and description


run_test(check_appends)
