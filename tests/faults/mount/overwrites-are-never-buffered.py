"""A mount must merge small overwrites of a new file, and writes through O_RDWR, as HDF5 makes them.

With write_behind, 1,000 writes of 100 bytes go to random offsets of a new file of 2 MiB. With --read-write, they are
appended through O_RDWR. With --preallocated, a default mount fills a sparse file with blocks, and reads some of them.
"""
# Properties: seconds=5 variant=read-write,preallocated
import os
import random
import sys

from harness import MIB, LocalCluster, log, read_file, run_test

WRITE_COUNT = 1000
IS_READ_WRITE, IS_PREALLOCATED = "--read-write" in sys.argv, "--preallocated" in sys.argv


def count_requests(cluster):
    return sum(cluster.get_counters()["request_counts"].values())


def check_promise():
    cluster = LocalCluster(6, mount_options="rw" if IS_PREALLOCATED else "write_behind")
    root, other_root = cluster.mount_volume(), cluster.mount_volume()
    generator, initial_count = random.Random(1), count_requests(cluster)
    descriptor = os.open(root + "/matrix.h5", os.O_RDWR | os.O_CREAT)
    if IS_PREALLOCATED:
        os.ftruncate(descriptor, len(expected := bytearray(4096 * WRITE_COUNT)))
    else:
        os.write(descriptor, expected := bytearray(generator.randbytes(2 * MIB)))
    for index in range(WRITE_COUNT):
        content = generator.randbytes(4096 if IS_PREALLOCATED else 100)
        offset = len(expected) if IS_READ_WRITE else generator.randrange(2 * MIB - 99)
        if IS_PREALLOCATED:
            offset = 4096 * index
        os.pwrite(descriptor, content, offset)
        expected[offset : offset + len(content)] = content
        if index % 400 == 399 and os.pread(descriptor, len(content), offset) != content:
            return f"a read at {offset=} has missed a write"
    os.close(descriptor)
    request_count = count_requests(cluster) - initial_count
    log(description := f"{request_count=} for {WRITE_COUNT} writes, expected at most {WRITE_COUNT // 4}")
    if read_file(other_root + "/matrix.h5") != expected:
        return "another mount reads wrong content"
    return request_count > WRITE_COUNT // 4 and description


run_test(check_promise)
