"""Writes that the kernel splits must give the same content as on a local disk, also under RLIMIT_FSIZE.

Then two mounts that may not trace their callers append long records at once. Each must be whole, and none may fail.
"""
# Properties: seconds=15 variant=write-behind
import itertools
import os
import random
import resource
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, TEST_DIRECTORY, LocalCluster, read_file, run_test

RECORD_SIZES = (MIB, 2 * MIB, 3 * MIB + 5)
ROUND_COUNT = 6


def make_random_writes(path):
    """Returns the result of each call."""
    generator = random.Random(1)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    results = []
    for index in range(48):
        buffer_count = generator.choice((1, 1, 3, 300, 1000))
        max_size = generator.choice((10 * buffer_count, 3 * MIB // buffer_count, 3 * MIB // buffer_count))
        buffers = [generator.randbytes(generator.randint(2, max_size)) for _ in range(buffer_count)]
        offset = generator.choice((os.fstat(descriptor).st_size, generator.randrange(4 * MIB)))
        if index % 5 == 0:
            resource.setrlimit(resource.RLIMIT_FSIZE, (offset + sum(map(len, buffers)) - 1, limits[1]))
        if index % 2 == 0:
            results.append(os.pwritev(descriptor, buffers, offset))
        else:
            os.lseek(descriptor, offset, os.SEEK_SET)
            results.append(os.write(descriptor, buffers[0]) if buffer_count == 1 else os.writev(descriptor, buffers))
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    os.close(descriptor)
    return results


def append_records(path, first_value):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    records = [bytes([value]) * size for value, size in enumerate(RECORD_SIZES * ROUND_COUNT, first_value)]
    for record in records:
        os.write(descriptor, record)
    os.close(descriptor)
    return records


def check_content():
    cluster = LocalCluster(3, mount_options="write_behind" if "--write-behind" in sys.argv else "rw")
    paths = [f"{directory}/file" for directory in (TEST_DIRECTORY, cluster.mount_volume())]
    expected, actual = ((make_random_writes(path), read_file(path)) for path in paths)
    if actual != expected:
        return "the results or the content differ from those on a local disk"
    paths = [cluster.mount_volume(prefix=["setpriv", "--bounding-set", "-sys_ptrace"]) + "/log" for _ in range(2)]
    with ThreadPoolExecutor() as executor:
        records = list(itertools.chain(*executor.map(append_records, paths, (1, 101))))
    content = read_file(paths[0])
    records.sort(key=lambda record: content.find(record[:1]))
    return content != b"".join(records) and "a record is short, repeated or interleaved with another"


run_test(check_content)
