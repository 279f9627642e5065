"""A mount that reads over a slow link keeps its open unlinked file and its lock.

Promise: F4. docs/guarantees.md: an open unlinked file "stays usable as long as its client is never out of contact for
20 s". R6: a burst only delays.

Trigger: a mount with default options receives 3 Mbit/s, and its link to the servers is idle. 300 threads read 60 KB
each, once. Replies arrive all the time. With --control, 8 threads read the same files.
"""
# Properties: seconds=80
import concurrent.futures
import fcntl
import os

from harness import IS_CONTROL, BridgedCluster, get_call_result, log, publish_files, run_command, run_test, write_file

FILE_COUNT, FILE_SIZE = 300, 60000


def check_promise():
    cluster = BridgedCluster(3)
    mount_path, paths = cluster.mount_volume(), [f"/file-{index}" for index in range(FILE_COUNT)]
    publish_files(cluster.connect_client(), paths, FILE_SIZE)
    write_file(mount_path + "/scratch", b"content")
    unlinked_descriptor = os.open(mount_path + "/scratch", os.O_RDWR | os.O_DIRECT)
    os.unlink(mount_path + "/scratch")
    locked_descriptor = os.open(mount_path + "/lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(locked_descriptor, fcntl.LOCK_EX)
    descriptors = [os.open(mount_path + path, os.O_RDONLY | os.O_DIRECT) for path in paths]
    run_command(*"tc qdisc add dev vm0 root tbf rate 3mbit burst 32k latency 50ms".split())
    with concurrent.futures.ThreadPoolExecutor(8 if IS_CONTROL else FILE_COUNT) as executor:
        results = set(executor.map(lambda item: get_call_result(os.pread, item, FILE_SIZE, 0), descriptors))
    unlinked_result = get_call_result(os.pread, unlinked_descriptor, 7, 0)
    locked_result = get_call_result(os.pread, locked_descriptor, 1, 0)
    log(outcome := f"{results=} {unlinked_result=} {locked_result=}")
    return {unlinked_result, locked_result} != {"success"} and outcome


run_test(check_promise)
