"""A burst of threads each publish one file of 8 MiB. All settings are defaults, and no fault occurs.

The control publishes the same files with 8 threads.
With --mount, each thread instead extends one existing file by 1 MiB through a mount.
"""
import concurrent.futures
import os
import sys
import time

# Properties: seconds=140 timeout=255 variant=mount
from harness import IS_CONTROL, MIB, LocalCluster, create_client_namespace, log, run_test

USES_MOUNT = "--mount" in sys.argv
WRITE_MIB = 1 if USES_MOUNT else 8
FILE_COUNT = 448 // WRITE_MIB
CLIENT_COUNT = 1
LINK_MBIT = 100
MAX_DURATION = 135  # The link needs 40 s.


def get_sent_mib():
    counters = open("/proc/self/net/dev").read().split("client:")[1].split()
    return int(counters[8]) // MIB


def check_promise():
    cluster = LocalCluster(3, capacity="8GiB")
    create_client_namespace(f"{LINK_MBIT}mbit").move_calling_thread()
    content = os.urandom(WRITE_MIB * MIB)
    if USES_MOUNT:
        mount_point = cluster.mount_volume("mount")
        descriptors = [os.open(f"{mount_point}/{index}", os.O_WRONLY | os.O_CREAT) for index in range(FILE_COUNT)]
        for descriptor in descriptors:
            os.ftruncate(descriptor, MIB)
    else:
        clients = [cluster.connect_client() for _ in range(CLIENT_COUNT)]

    def write_file(index):
        if USES_MOUNT:
            os.pwrite(descriptors[index], content, MIB)
            os.fsync(descriptors[index])
            return
        client = clients[index % CLIENT_COUNT]
        if client.publish(b"/%d" % index, content, len(content), 0o644, 0) != 0:
            raise OSError(client.library.get_last_error())

    pool = concurrent.futures.ThreadPoolExecutor(8 if IS_CONTROL else FILE_COUNT)
    start_time = time.monotonic()
    writes = [pool.submit(write_file, index) for index in range(FILE_COUNT)]
    while True:
        finished, pending = concurrent.futures.wait(writes, timeout=15)
        duration = time.monotonic() - start_time
        errors = [write.exception() for write in finished if write.exception()]
        log(
            f"{duration:.0f} s: {len(finished)} of {FILE_COUNT} calls returned, {len(errors)} failed, "
            f"{get_sent_mib()} MiB sent"
        )
        if not pending:
            return [f"{len(errors)} calls failed: {errors[0]}"] if errors else []
        if duration > MAX_DURATION:
            return [
                f"{len(pending)} calls are blocked after {duration:.0f} s, "
                f"although {get_sent_mib()} MiB were sent for {FILE_COUNT * WRITE_MIB} MiB of content"
            ]


run_test(check_promise)
