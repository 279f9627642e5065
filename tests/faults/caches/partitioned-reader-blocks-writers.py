"""A reader whose mount is cut off from one set blocks all other clients' writes to its file. Every set is healthy.

With --mapped, that mount has stored to a shared mapping instead, and it blocks the other clients' reads.
After the partition, the reader must have the new bytes.
With --control, there is no partition.
"""

import os
import subprocess
import sys
import time

# Properties: seconds=35 timeout=170 variant=mapped
from harness import (
    IS_CONTROL,
    MIB,
    BridgedCluster,
    get_call_result,
    log,
    make_directory_on_set,
    require,
    run_test,
    write_file,
)

IS_MAPPED = "--mapped" in sys.argv
FILE_SIZE = 24 * MIB
# A fence takes 11 to 14 s, and a reader must not need one.
MAX_DELAY_SECONDS = 20 if IS_MAPPED else 10
READER = (
    "import mmap, os, sys; mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ);"
    " print(flush=True); input(); mapping[:]; input(); print(mapping[:].count(b'y'), flush=True)"
)
MAPPER = (
    "import mmap, os, sys; mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0);"
    " mapping[:: 1 << 20] = b'z' * (len(mapping) >> 20); print(flush=True); input(); input()"
)


def check_promise():
    cluster = BridgedCluster(6)
    isolated = cluster.mount_volume()
    healthy = cluster.mount_volume(config=cluster.write_client_config("25s"))
    path = make_directory_on_set(cluster, cluster.connect_client(), "directory", 1) + "/file"
    write_file(healthy + path, b"x" * FILE_SIZE)
    require(cluster.locate_path(path)["inode"]["set_id"] == 1, f"the inode of {path} is not on set 1")
    command = [sys.executable, "-c", MAPPER if IS_MAPPED else READER, isolated + path]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    require(process.stdout.readline(), f"the child process did not open {path}")
    if not IS_CONTROL:
        cluster.set_partition(["m0"], cluster.list_members(2))
    os.write(process.stdin.fileno(), b"\n")
    time.sleep(1)
    descriptor = os.open(healthy + path, os.O_RDWR | os.O_DIRECT)
    for function, argument in ((os.pread, FILE_SIZE), (os.pwrite, b"y" * FILE_SIZE)):
        start_time = time.monotonic()
        result = get_call_result(function, descriptor, argument, 0)
        log(f"{function.__name__} on the healthy mount: {result} after {time.monotonic() - start_time:.1f} s")
        if result != "success" or time.monotonic() - start_time > MAX_DELAY_SECONDS:
            return f"{function.__name__} failed or took over {MAX_DELAY_SECONDS} s"
    if IS_MAPPED:
        return None
    cluster.set_drop_rules()
    output = process.communicate(b"\n")[0]
    return int(output) != FILE_SIZE and f"the reader has {int(output)} of {FILE_SIZE} new bytes"


run_test(check_promise)
