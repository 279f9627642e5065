"""Two live clients keep their locks behind their own slow link, also beside a client with timely requests.

Promise: a burst only delays. Only a dead or cut-off client loses its locks (docs/guarantees.md).

Trigger: two library sessions hold a lock each, and keep writing through a lossless queue of 6 s. That queue then grows
so that it passes almost nothing for 19 s. A third client bypasses it. With --control, the queue does not grow.
With --single, there is one such session, so the set does not count as overloaded.
"""
# Properties: seconds=45 variant=single
import ctypes
import fcntl
import multiprocessing
import os
import sys
import time

from harness import IS_CONTROL, Cluster, log, require, run_command, run_test, start_thread
from harness.queues import create_shared_queue, set_queue_rates

SESSION_COUNT = 1 if "--single" in sys.argv else 2
THREAD_COUNT, WRITE_SIZE = 30, 2000
QUEUE_SECONDS, STALL_SECONDS = 6, 19


def write_beside_queue(cluster):
    os.setgid(cluster.list_nodes("server")[0].port)  # The queue's rule exempts the servers' groups.
    client = cluster.connect_client(raises_errors=True)
    file = client.open_file("/timely", os.O_WRONLY | os.O_CREAT)
    while True:
        client.library.write_range(file, b"x", 0)
        time.sleep(1.5)


def write_repeatedly(library, file):
    for _ in range(100):
        library.write_range(file, bytes(WRITE_SIZE), 0)


def check_promise():
    run_command(*"ip route replace local 127.0.0.1 dev lo table local rto_min 100s".split())
    cluster = Cluster("5m")
    cluster.create_volume(3)
    create_shared_queue(cluster.list_nodes("server"))
    timely_client = multiprocessing.Process(target=write_beside_queue, args=(cluster,), daemon=True)
    timely_client.start()
    clients = [cluster.connect_client() for _ in range(SESSION_COUNT)]
    library = clients[0].library
    locked_files = [client.open_file(f"/lock-{index}", os.O_RDWR | os.O_CREAT) for index, client in enumerate(clients)]
    require(all(library.lock_file(file, fcntl.F_WRLCK, 0) == 0 for file in locked_files), "a free lock was refused")
    files = [
        clients[index % SESSION_COUNT].open_file(f"/file-{index}", os.O_WRONLY | os.O_CREAT)
        for index in range(THREAD_COUNT)
    ]
    set_queue_rates(THREAD_COUNT * WRITE_SIZE / QUEUE_SECONDS)
    for file in files:
        start_thread(write_repeatedly, library, file)
        time.sleep(0.1)
    time.sleep(2 * QUEUE_SECONDS)
    if not IS_CONTROL:
        set_queue_rates(WRITE_SIZE / 4)
    time.sleep(STALL_SECONDS)
    set_queue_rates(1e9)
    time.sleep(5)
    require(timely_client.exitcode is None, "the client beside the queue has failed")
    lost_lock_count = sum(library.pread(file, ctypes.create_string_buffer(1), 1, 0) < 0 for file in locked_files)
    handover_count = sum(node.read_log().count("cause=SLOW_CAUSE_") for node in cluster.list_nodes("server"))
    log(outcome := f"{lost_lock_count=} {handover_count=}")
    return lost_lock_count > 0 and outcome


run_test(check_promise)
