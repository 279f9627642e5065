"""After a kill of a mount that cannot see its caller, a file must have each write that has returned, or fail to open.

The mount has write_behind and its own PID namespace. The set of the later chunks is down, so a write may also block.
With --vectored, the call has so many small buffers that the kernel splits it within the first chunk. With --append,
it appends.
"""
# Properties: seconds=30 variant=vectored
import concurrent.futures
import os
import signal
import sys
import time

from harness import MIB, Cluster, log, make_directory_on_set, require_timing, run_test
from harness.buffering import find_readable_size, open_tail

RECORD_SIZE = 3 * MIB
BUFFER_COUNT = 768 if "--vectored" in sys.argv else 1
FILE_COUNT = 8
HEADER = b"header\n"


def write_record(path):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | (os.O_APPEND if "--append" in sys.argv else 0))
    open_tail(descriptor, HEADER)
    return os.writev(descriptor, [b"x" * (RECORD_SIZE // BUFFER_COUNT) for _ in range(BUFFER_COUNT)])


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    directory = make_directory_on_set(cluster, cluster.connect_client(), "job", 1)
    prefix = ["unshare", "--pid", "--fork", "--kill-child"]
    mounts = [cluster.add_mount(options="write_behind", prefix=prefix) for _ in range(FILE_COUNT)]
    observer = cluster.mount_volume()
    cluster.stop_nodes(*(stopped_names := cluster.list_members(2)[:2]))
    pool = concurrent.futures.ThreadPoolExecutor(FILE_COUNT)
    writes = {mount.name: pool.submit(write_record, f"{mount.path}{directory}/{mount.name}") for mount in mounts}
    concurrent.futures.wait(writes.values(), 8)
    returned_names = [name for name, write in writes.items() if write.done() and write.result() == RECORD_SIZE]
    time.sleep(1)
    for mount in mounts:
        os.kill(mount.process_id, signal.SIGKILL)
    for name in stopped_names:
        cluster[name].start()
    require_timing(returned_names, "no write was buffered")
    log(sizes := list(pool.map(find_readable_size, (f"{observer}{directory}/{name}" for name in returned_names))))
    return set(sizes) - {None, len(HEADER) + RECORD_SIZE} and f"a write of {RECORD_SIZE} bytes left a part: {sizes}"


run_test(check_promise)
