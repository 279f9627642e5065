"""On a full set that lacks the space to compact its index, a hole covers 260 data ranges of a file.
It must succeed, or fail with ENOSPC and change nothing. With --control, the file has 250 data ranges.
"""
# Properties: seconds=40 needs=loop
import errno
import os

from harness import IS_CONTROL, MIB, Cluster, log, require, run_test
from harness.full_set import fill_set, take_free_space

VALUE_SIZE = 50_000
RANGE_COUNT = 250 if IS_CONTROL else 260
DENSE_SIZE = 4 * MIB  # The first step of the hole frees these bytes, so the set admits it.
OFFSETS = [DENSE_SIZE + index * 65536 for index in range(RANGE_COUNT)]
BLOCK = b"x" * 4096


def check_promise():
    cluster = Cluster("90s", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, 64)
    cluster.create_volume(3)
    client = cluster.connect_client()
    for path in (f"/f{index}" for index in range(160)):
        result = client.publish_file(path) or client.setxattr(path, "user.a", os.urandom(VALUE_SIZE), VALUE_SIZE, 0)
        require(result == 0, f"the creation of {path} returned {result}")
    file = client.open_file("/sparse", os.O_RDWR | os.O_CREAT)
    require(client.library.write_range(file, b"x" * DENSE_SIZE, 0) == DENSE_SIZE, "shoal_pwrite failed")
    for offset in OFFSETS:
        require(client.library.write_range(file, BLOCK, offset) == len(BLOCK), "shoal_pwrite failed")
    require(client.library.fsync(file) == 0, "shoal_fsync failed")
    fill_set(client)
    take_free_space(cluster)
    log("shoal_chmod returned", client.chmod("/f1", 0o600))
    result = client.library.punch_hole(file, 0, 32 * MIB)
    zeroed_count = sum(client.library.read_range(file, len(BLOCK), offset) != BLOCK for offset in OFFSETS)
    log(f"shoal_punch_hole returned {result}: zeroed_count={zeroed_count} range_count={RANGE_COUNT}")
    if (result, zeroed_count) not in ((0, RANGE_COUNT), (-errno.ENOSPC, 0)):
        return f"shoal_punch_hole returned {result}, and zeroed {zeroed_count} of {RANGE_COUNT} ranges"


run_test(check_promise)
