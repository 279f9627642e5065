"""Damaged blobs on one replica must not fail a read, even if another client overwrites the file meanwhile."""
# Properties: seconds=20
import collections
import ctypes
import glob
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, log, run_test

FILE_COUNT, FILE_SIZE, THREAD_COUNT = 600, 65536, 16
MARKER = os.urandom(16)


def test_reads():
    cluster = Cluster(request_timeout="5m", memory="16MiB", capacity=None)
    cluster.create_volume(3)
    reader, writer = (cluster.connect_client(raises_errors=True) for _ in range(2))
    for index in range(FILE_COUNT):
        writer.publish_file(f"/{index}", MARKER + os.urandom(FILE_SIZE - len(MARKER)))
    time.sleep(4)
    for path in [] if IS_CONTROL else glob.glob(f"{cluster[cluster.get_leader()].data_directory}/segments/*"):
        with open(path, "r+b", buffering=0) as file:
            content, offset = file.read(), -1
            while (offset := content.find(MARKER, offset + 1)) >= 0:
                os.pwrite(file.fileno(), bytes([MARKER[0] ^ 1]), offset)
            os.fsync(file.fileno())

    def read_file(file):
        reader.library.pread(file, ctypes.create_string_buffer(FILE_SIZE), FILE_SIZE, 0)

    def overwrite_file(file):
        writer.library.pwrite(file, bytes(FILE_SIZE), FILE_SIZE, 0)
        writer.library.close(file)

    files = [
        (reader.open_file(f"/{i}", os.O_RDONLY), writer.open_file(f"/{i}", os.O_WRONLY)) for i in range(FILE_COUNT)
    ]
    time.sleep(1)
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        futures = [
            future
            for pair in files
            for future in (pool.submit(overwrite_file, pair[1]), pool.submit(read_file, pair[0]))
        ]
    errors = collections.Counter(future.exception().errno for future in futures if future.exception())
    if errors:
        log(next(future.exception() for future in futures if future.exception()))
        return f"{sum(errors.values())} of {FILE_COUNT} reads failed: count_by_errno={dict(errors)}"


run_test(test_reads)
