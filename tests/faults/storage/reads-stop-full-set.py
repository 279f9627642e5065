"""A job only reads old files on a full set, whose disks another program also uses. Removals must still work.

Each read starts an update of the access time, which copies the inode's record with 100 KB of extended attributes.
The other program writes once, and leaves 3/4 of the reserve. With --control, the access times are recent.
"""
# Properties: seconds=70 needs=loop
import os
import struct
import time

from harness import IS_CONTROL, MIB, Cluster, log, require, run_test
from harness.full_set import fill_set

SERVER_NAMES = ["s1", "s2", "s3"]
FILE_COUNT = 600
ATTRIBUTE_SIZE = 50_000
FREE_MIB = 12


def check_promise():
    cluster = Cluster("10s", capacity=None)
    for name in SERVER_NAMES:
        cluster.create_disk(name, 256)
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    paths = [f"/input{index}" for index in range(FILE_COUNT)]
    for path in paths:
        client.publish_file(path, b"x")
        for name in "user.first", "user.second":
            client.setxattr(path, name, os.urandom(ATTRIBUTE_SIZE), ATTRIBUTE_SIZE, 0)
        if not IS_CONTROL:
            client.utimens(path, struct.pack("4q", 10**9, 0, 10**9, 0))
    client = cluster.connect_client()
    fill_set(client)
    for name in SERVER_NAMES:
        require(cluster.get_free_mib(name) > FREE_MIB, f"{name} has at most {FREE_MIB} MiB free")
        with open(cluster.disks[name] + "/other.log", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, (cluster.get_free_mib(name) - FREE_MIB) * MIB)
    time.sleep(3)

    reader = cluster.connect_client()
    for path in paths:
        start_time = time.monotonic()
        if reader.read_file(path, 10) != b"x" or time.monotonic() - start_time > 9:
            log(f"the read of {path} took {time.monotonic() - start_time:.0f} s")
            break
    time.sleep(10)
    results = [client.unlink(f"/large{index}") for index in range(3)]
    free_mib = [cluster.get_free_mib(name) for name in SERVER_NAMES]
    health = cluster.get_status().get("health")
    log(description := f"after the reads, unlinks of 1 MiB files gave {results}: {health=} {free_mib=}")
    return any(results) and description


run_test(check_promise)
