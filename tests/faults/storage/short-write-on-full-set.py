"""Writes cross chunk boundaries while one set is full. Each must change exactly the bytes that it reports.

With --control each write lies within one chunk.
"""
# Properties: seconds=15
import errno
import mmap
import os

from harness import IS_CONTROL, MIB, LocalCluster, log, make_directory_on_set, require, run_test

LENGTH = MIB // 2


def list_violations():
    cluster = LocalCluster(6, memory="32MiB", capacity="64MiB")
    cluster.run_checked("rebalance", "pause")
    client, root = cluster.connect_client(), cluster.mount_volume()
    full_directory = make_directory_on_set(cluster, client, "full", 1)
    directory = make_directory_on_set(cluster, client, "directory", 2)
    # Each later chunk is on the full set with a probability of 1/2. A file ends below or beyond its write.
    files = [(f"{directory}/file{index}", (1 + index % 2) * MIB, 3 * MIB * (index // 2 % 2)) for index in range(48)]
    for path, _, size in files:
        with open(root + path, "wb") as file:
            file.truncate(size)
    size = MIB
    for file in [client.open_file(f"{full_directory}/{index}", os.O_CREAT | os.O_RDWR) for index in range(200)]:
        if size >= 256 and client.library.write_range(file, os.urandom(size), 0) < 0:
            size //= 4

    violations, short_count = [], 0
    for path, boundary, size in files:
        offset = boundary - (LENGTH if IS_CONTROL else LENGTH // 2)
        descriptor = os.open(root + path, os.O_RDWR)
        try:
            count = os.pwrite(descriptor, b"n" * LENGTH, offset)
        except OSError as error:
            require(error.errno == errno.ENOSPC, f"pwrite failed: {error}")
            count = 0
        short_count += 0 < count < LENGTH
        expected = (bytes(offset) + b"n" * count if count else b"").ljust(size, b"\0")
        if os.lseek(descriptor, 0, os.SEEK_END) != len(expected) or client.read_file(path) != expected:
            violations.append(f"{path} is wrong after a write of count={count} at offset={offset}")
        elif expected and mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY)[:] != expected:
            violations.append(f"a mapping of {path} is wrong after a write of count={count} at offset={offset}")
        os.close(descriptor)
    log(f"short_count={short_count}")
    require(violations or short_count or IS_CONTROL, "no write was short")
    return violations


run_test(list_violations)
