"""On a full volume, a library call that would create an existing name must give EEXIST, as a mount does.

With --control the volume is not full.
"""
# Properties: seconds=20 timeout=120 needs=loop
import errno
import os
import time

from harness import IS_CONTROL, MIB, Cluster, get_call_result, require, run_test, write_file


def check_promise():
    cluster = Cluster(capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, 128)
    cluster.create_volume(3)
    filler, client = cluster.connect_client(), cluster.connect_client(raises_errors=True)
    require(filler.mkdir("/directory", 0o755) == filler.publish_file("/file") == 0, "the creation failed")
    for size in () if IS_CONTROL else (MIB, 65536, 4096, 0):
        results = (filler.publish_file(f"/filler{size}-{index}", os.urandom(size)) for index in range(20000))
        require(-errno.ENOSPC in results, f"no file of size={size} was refused")
    # Keeps the disks full when a compaction of the index frees a few blocks.
    for disk in cluster.disks.values():
        write_file(disk + "/other-file", bytes(MIB))
    time.sleep(3)
    results = {
        "mkdir": get_call_result(client.mkdir, "/directory", 0o755),
        "open(O_EXCL)": get_call_result(client.open_file, "/file", os.O_CREAT | os.O_EXCL | os.O_RDWR),
        "link": get_call_result(client.link, "/file", "/directory"),
        "symlink": get_call_result(client.symlink, "target", "/file"),
    }
    return [f"{call} of an existing name gave {result}" for call, result in results.items() if result != "EEXIST"]


run_test(check_promise)
