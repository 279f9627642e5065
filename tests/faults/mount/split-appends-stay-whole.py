"""One mount makes appends that the kernel splits, while another keeps appending single bytes.

Each must appear once, contiguously, and with the length that it reports. With --control the other mount is idle.
"""
# Properties: seconds=10 timeout=170 variant=write-behind
import mmap
import os
import sys
import resource
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, LocalCluster, run_test, write_file

RECORD = os.urandom(3 * MIB + 17).replace(b"x", b"y")
SIZE_LIMIT = 2 * MIB + 5


def write_under_size_limit(descriptor):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (SIZE_LIMIT, limits[1]))
    count = os.write(descriptor, RECORD)
    resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    return count


def list_violations():
    cluster = LocalCluster(3, mount_options="write_behind" if "--write-behind" in sys.argv else "rw")
    mount_points = [cluster.mount_volume() for _ in range(2)]
    write_file(mount_points[1] + "/source", RECORD)
    mapping = mmap.mmap(os.open(mount_points[0] + "/source", os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
    calls = {
        "small-buffers": lambda file: os.writev(file, [RECORD[index : index + 1] for index in range(1000)]),
        "large-buffers": lambda file: os.pwritev(file, [RECORD[:5], b"", RECORD[5:]], 0),
        "mapped-buffer": lambda file: os.write(file, mapping),
        "size-limit": write_under_size_limit,
    }
    violations = []
    for name, call in calls.items():
        paths = [f"{mount_point}/{name}" for mount_point in mount_points]
        first, second = (os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for path in paths)
        with ThreadPoolExecutor(1) as executor:
            append = executor.submit(call, first)
            while not append.done() and not IS_CONTROL and name != "size-limit":
                os.write(second, b"x")
        # The next call of a descriptor must not count as a part of the previous one.
        counts = [append.result(), os.write(first, RECORD), os.write(first, RECORD)]
        with open(paths[1], "rb") as file:
            content = file.read().lstrip(b"x")
        if content[: counts[0]] != RECORD[: counts[0]] or content[counts[0] :].lstrip(b"x") != 2 * RECORD:
            violations.append(f"{name}: the file does not consist of the appends with counts={counts}")
    return violations


run_test(list_violations)
