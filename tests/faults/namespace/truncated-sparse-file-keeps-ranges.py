"""Each way to grow a sparse file works after a truncation of over 2,048 ranges, and brings none of them back."""
# Properties: seconds=25
import concurrent.futures
import os

from harness import MIB, LocalCluster, read_file, require, run_test

RANGE_COUNT = 2200
OLD_SIZE = MIB + RANGE_COUNT * 8192


def write_content(path, flags, size):
    with open(os.open(path, os.O_WRONLY | flags), "wb", buffering=0) as file:
        require(file.write(b"y" * size) == size, "the write was short")
        os.fsync(file.fileno())


def check_promise():
    cluster = LocalCluster(3)
    client, root = cluster.connect_client(), cluster.mount_volume()
    buffering_root = cluster.mount_volume(options="write_behind")
    cases = [(root, 0, 0), (root, 0, 3 * MIB), (root, os.O_APPEND, 4096), (root, os.O_APPEND, 3 * MIB),
             (buffering_root, 0, 3 * MIB)]
    problems = []
    for index, (mount_point, flags, size) in enumerate(cases):
        file = client.open_file(f"/{index}", os.O_CREAT | os.O_WRONLY)
        with concurrent.futures.ThreadPoolExecutor(16) as executor:
            lengths = set(executor.map(lambda offset: client.library.write_range(file, b"x", offset),
                                       range(MIB, OLD_SIZE, 8192)))
        require(lengths == {1}, f"a write of the setup failed: {lengths=}")
        client.library.close(file)
        os.truncate(path := f"{mount_point}/{index}", 0)
        write_content(path, flags, size)
        os.truncate(path, OLD_SIZE)
        with open(path, "rb") as result:
            figures = os.fstat(result.fileno()).st_blocks * 512, os.lseek(result.fileno(), 0, os.SEEK_HOLE)
        if figures != (size, size) or read_file(path) != (b"y" * size).ljust(OLD_SIZE, b"\0"):
            problems.append(f"case {index} with {size=} has other content, or the stored size and first hole {figures}")
    cluster.run_checked("fsck")
    return problems


run_test(check_promise)
