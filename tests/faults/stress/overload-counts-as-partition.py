"""A holder that waits behind the queue of an overloaded set is not cut off from it, and keeps its unsaved changes.

Promise: R6: a burst only delays. Only a "dead or cut-off client" loses unsynced stores (docs/guarantees.md; F5, F6).

Trigger: 40 library sessions fill a rate-limited, lossless queue before set 2 for 22 s. A mount then stores to a mapped
chunk on that set, and a reader recalls the page at the inode's set, which is idle. With --buffered, the mount has a
write lease instead. With --control, the queue is 11 times as fast.
"""
# Properties: seconds=40 variant=buffered
import concurrent.futures
import mmap
import os
import sys
import time

from harness import IS_CONTROL, MIB, Cluster, get_call_result, log, make_directory_on_set, require, run_command
from harness import run_test
from harness.queues import create_queues, set_queue_rates
from split_file import create_split_file

SESSION_COUNT, CALL_COUNT, WRITE_SIZE = 40, 240, 2000
BURST_SECONDS = 2 if IS_CONTROL else 22
IS_BUFFERED = "--buffered" in sys.argv
OFFSET = MIB + 2


def prepare_change(descriptor):
    """Obtains the lease, and returns a function that changes the byte at OFFSET without waiting for a server."""
    if not IS_BUFFERED:
        mapping = mmap.mmap(descriptor, OFFSET + 1 - MIB, offset=MIB)
        mapping[-1:] = b"a"
        return lambda: mapping.__setitem__(-1, ord("b"))
    time.sleep(3)  # The other clients' leases expire.
    os.ftruncate(descriptor, OFFSET - 4)
    for offset in range(OFFSET - 4, OFFSET):  # Three open the tail, and the last surveys the sets' free space.
        os.pwrite(descriptor, b"a", offset)
    os.fstat(descriptor)  # It saves them, and keeps the tail for 1 s.
    return lambda: os.pwrite(descriptor, b"b", OFFSET)


def check_promise():
    # A later child of this process would flush the file's descriptor, and so wait for the queue.
    helper = concurrent.futures.ProcessPoolExecutor(1)
    helper.submit(run_command, *"ip route replace local 127.0.0.1 dev lo table local rto_min 60s".split()).result()
    cluster = Cluster("5m")
    cluster.create_volume(6)
    create_queues([cluster[name] for name in cluster.list_members(2)])
    holder_path = cluster.mount_volume(options="write_behind" if IS_BUFFERED else None)
    reader, *clients = [cluster.connect_client() for _ in range(SESSION_COUNT + 1)]
    library, burst_directory = reader.library, make_directory_on_set(cluster, clients[0], "burst", 2)
    burst_files = [clients[index % SESSION_COUNT].open_file(f"{burst_directory}/{index}", os.O_WRONLY | os.O_CREAT)
                   for index in range(CALL_COUNT)]
    path = create_split_file(cluster, clients[0], holder_path)
    reader_file = reader.open_file(path, os.O_RDONLY)
    descriptor = os.open(holder_path + path, os.O_WRONLY if IS_BUFFERED else os.O_RDWR)
    change_byte = prepare_change(descriptor)
    helper.submit(set_queue_rates, CALL_COUNT * WRITE_SIZE / BURST_SECONDS).result()
    with concurrent.futures.ThreadPoolExecutor(CALL_COUNT + 1) as executor:
        calls = [executor.submit(library.write_range, file, bytes(WRITE_SIZE), 0) for file in burst_files]
        change_byte()
        # It includes a byte on set 1, so that the recall does not wait for the queue.
        read = executor.submit(library.read_range, reader_file, 2 + OFFSET - MIB, MIB - 1)
        time.sleep(BURST_SECONDS)
        helper.submit(set_queue_rates, 1e9).result()
    require(all(call.result() == WRITE_SIZE for call in calls), "a write of the burst failed")
    results = read.result()[-1:], get_call_result(os.fsync, descriptor)
    log(outcome := f"the read and the holder's fsync give {results}")
    return results != (b"b", "success") and outcome


run_test(check_promise)
