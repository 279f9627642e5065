"""256 scattered one-byte reads of a file that another mount has mapped stall both mounts, and one gets EBUSY.

With --control: the same number of reads, of adjacent pages.
"""
import errno
import mmap
import os
import time

# Properties: seconds=40 timeout=170
from harness import IS_CONTROL, LocalCluster, log, run_test

PAGE_SIZE = 4096
FILE_SIZE = 48 << 20
MAX_READ_SECONDS = 10


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("writer")
    cluster.add_mount("reader")
    return cluster


def check_read(label, descriptor, page_index):
    start_time = time.monotonic()
    try:
        result = os.pread(descriptor, 1, page_index * PAGE_SIZE)
    except OSError as error:
        result = errno.errorcode[error.errno]
    duration = time.monotonic() - start_time
    is_correct = result == b"x" and duration < MAX_READ_SECONDS
    if not is_correct:
        log(f"{label}: {result} after {duration:.1f} s")
    return is_correct


def check_promise(cluster):
    writer_path, reader_path = (mount.path + "/table" for mount in cluster.mounts)
    writer = os.open(writer_path, os.O_CREAT | os.O_RDWR, 0o644)
    os.ftruncate(writer, FILE_SIZE)
    mapping = mmap.mmap(writer, FILE_SIZE)
    reader = os.open(reader_path, os.O_RDONLY)
    mapping[:] = b"x" * FILE_SIZE
    results = []
    for index in range(300):
        results.append(check_read(f"reader's pread {index}", reader, 1 + index * (1 if IS_CONTROL else 2)))
        if index >= 254:
            results.append(check_read("writer's pread", writer, 1))
            results.append(check_read(f"reader's pread after {index}", reader, 1))
    return not all(results)


run_test(check_promise, start_cluster())
