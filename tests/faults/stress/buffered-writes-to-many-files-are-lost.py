"""One thread writes to many files in turn, faster than the mount's link carries the data. No fault occurs.

The control writes the same amount to one file.
"""
import collections
import errno
import os
import time

# Properties: seconds=60 timeout=900
from harness import IS_CONTROL, MIB, LocalCluster, create_client_namespace, log, read_status_field, run_test

HEADER_LINE = b"@header\n"
FILE_COUNT = 32
BURST_BLOCK_COUNT = 4  # The first opens the tail.
LINK_RATE = "100mbit"
REQUEST_TIMEOUT = "30s"


def check_promise():
    cluster = LocalCluster(3, mount_options="write_behind", capacity="4GiB")
    cluster.write_client_config(REQUEST_TIMEOUT, cluster.client_config)
    mount_point = cluster.mount_volume("writer", prefix=create_client_namespace(LINK_RATE).prefix)
    reader_point = cluster.mount_volume("reader")
    file_count = 1 if IS_CONTROL else FILE_COUNT
    block_count = 24 * FILE_COUNT // file_count
    block = os.urandom(MIB)
    descriptors = [os.open(f"{mount_point}/{index}", os.O_WRONLY | os.O_CREAT) for index in range(file_count)]
    error_counts = collections.Counter()

    def record_error(function, *arguments):
        try:
            function(*arguments)
        except OSError as error:
            error_counts[f"{function.__name__} {errno.errorcode[error.errno]}"] += 1

    for descriptor in descriptors:
        os.write(descriptor, HEADER_LINE)
        os.write(descriptor, HEADER_LINE)
    start_time = time.monotonic()
    for _ in range(block_count // BURST_BLOCK_COUNT):
        for descriptor in descriptors:
            for _ in range(BURST_BLOCK_COUNT):
                record_error(os.write, descriptor, block)
    log(f"{file_count * block_count} MiB written to {file_count} files in {time.monotonic() - start_time:.0f} s")
    for descriptor in descriptors:
        record_error(os.close, descriptor)
    log(
        f"closed after {time.monotonic() - start_time:.0f} s; errors: {dict(error_counts)}; "
        f"peak memory of the mount: {read_status_field(cluster.mounts[0].process_id, 'VmHWM') // 1024} MiB"
    )
    lost_count = 0
    for index in range(file_count):
        with open(f"{reader_point}/{index}", "rb") as file:
            file.seek(2 * len(HEADER_LINE))
            lost_count += sum(file.read(MIB) != block for _ in range(block_count))
    if not error_counts and lost_count == 0:
        return []
    return [f"without a fault, {sum(error_counts.values())} calls failed and {lost_count} MiB were not saved"]


run_test(check_promise)
