"""A file shrinks and grows while a mount's read-ahead of its remaining part waits for an unreachable set.

sendfile of the new part must wait or succeed. With --control, there is no partition.
"""
# Properties: seconds=25 timeout=300
import concurrent.futures
import os

from harness import (
    IS_CONTROL,
    MIB,
    BridgedCluster,
    get_call_result,
    make_directory_on_set,
    require,
    run_test,
    write_file,
)

CHUNK_COUNT = 24  # Some of that many chunks are on each set.


def check_reads():
    cluster = BridgedCluster(6)
    isolated, healthy = cluster.mount_volume(), cluster.mount_volume()
    path = make_directory_on_set(cluster, cluster.connect_client(), "directory", 1) + "/file"
    write_file(healthy + path, b"x" * 2 * CHUNK_COUNT * MIB)
    require(cluster.locate_path(path)["inode"]["set_id"] == 1, f"the inode of {path} is not on set 1")
    descriptor, output = os.open(isolated + path, os.O_RDONLY), os.open("/dev/null", os.O_WRONLY)
    if not IS_CONTROL:
        cluster.set_partition(["m0"], cluster.list_members(2))
    for index in range(CHUNK_COUNT):
        os.posix_fadvise(descriptor, index * MIB, 4096, os.POSIX_FADV_WILLNEED)
    for chunk_count in (CHUNK_COUNT, 2 * CHUNK_COUNT):
        os.truncate(healthy + path, chunk_count * MIB)
    pool = concurrent.futures.ThreadPoolExecutor(CHUNK_COUNT)
    offsets = range(CHUNK_COUNT * MIB, 2 * CHUNK_COUNT * MIB, MIB)
    copies = [pool.submit(get_call_result, os.sendfile, output, descriptor, offset, 1) for offset in offsets]
    result = next(concurrent.futures.as_completed(copies, 120)).result()
    return result != "success" and f"sendfile gave {result}"


run_test(check_reads)
