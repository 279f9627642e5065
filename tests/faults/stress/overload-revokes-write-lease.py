"""A live client keeps its buffered writes while other clients' burst delays its renewals.

Promise: R6: a burst only delays. Only a stopped, dead or cut-off writer loses its buffered writes (docs/caching.md).

Trigger: 40 library sessions fill a rate-limited, lossless queue for 22 s. A read that is ahead of the burst recalls a
write lease, whose holder's writes and renewals are behind it. With --control, the queue is 11 times as fast.
"""
# Properties: seconds=60
import concurrent.futures
import os
import time

from harness import IS_CONTROL, Cluster, Library, log, require, require_timing, run_command, run_test
from harness.buffering import open_library_tail
from harness.queues import create_queues, set_queue_rates

SESSION_COUNT, BURST_FILE_SIZE, CALL_COUNT = 40, 2000, 240
LEADING_CALL_COUNT = 15
BURST_SECONDS = 2 if IS_CONTROL else 22


def check_promise():
    run_command(*"ip route replace local 127.0.0.1 dev lo table local rto_min 60s".split())
    cluster = Cluster("5m")
    cluster.create_volume(3)
    create_queues(cluster.list_nodes("server"))
    writer, reader, *clients = [cluster.connect_client() for _ in range(SESSION_COUNT + 2)]
    burst_files = [clients[index % SESSION_COUNT].open_file(f"/file-{index}", os.O_WRONLY | os.O_CREAT)
                   for index in range(CALL_COUNT)]
    library, content = writer.library, bytes(BURST_FILE_SIZE)
    file = writer.open_file("/output", os.O_WRONLY | os.O_CREAT | Library.O_WRITE_BEHIND)
    reader_file = reader.open_file("/output", os.O_RDONLY)
    time.sleep(3)  # The reader's leases expire, and the writer may request another write lease.
    open_library_tail(library, file)
    set_queue_rates(CALL_COUNT * BURST_FILE_SIZE / BURST_SECONDS)
    with concurrent.futures.ThreadPoolExecutor(CALL_COUNT + 2) as executor:
        calls = []
        for index, burst_file in enumerate(burst_files):
            calls.append(executor.submit(library.write_range, burst_file, content, 0))
            if index == LEADING_CALL_COUNT:
                time.sleep(0.05)
                executor.submit(library.read_range, reader_file, 6)
                time.sleep(0.05)
        time.sleep(0.2)
        write = executor.submit(library.write_range, file, b"second\n", 6)
        require_timing(IS_CONTROL or concurrent.futures.wait([write], 3).done, "the write was not buffered")
        time.sleep(BURST_SECONDS)
        set_queue_rates(1e9)
    require(all(call.result() == BURST_FILE_SIZE for call in calls), "a write of the burst failed")
    results = write.result(), library.fsync(file), reader.read_file("/output")
    log(outcome := f"the write, fsync and a read give {results}")
    return results != (7, 0, b"first\nsecond\n") and outcome


run_test(check_promise)
