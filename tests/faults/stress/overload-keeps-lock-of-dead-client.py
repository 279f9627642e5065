"""A dead client's lock expires in time on an overloaded set, and live clients keep theirs.

Promise: the locks of a dead client last 15 to 19 s (docs/guarantees.md).

Trigger: 20 library sessions hold a lock each, and keep writing through a rate-limited queue of about 1.5 s.
Another holder is killed meanwhile. With --control, the rate is not limited. With --long-queue, the queue is 6 s long.
"""
# Properties: seconds=45 variant=long-queue
import ctypes
import fcntl
import multiprocessing
import os
import sys
import threading
import time

from harness import (IS_CONTROL, Cluster, log, require, require_timing, run_command, run_test, start_thread,
                     wait_until)
from harness.queues import create_queues, set_queue_rates

SESSION_COUNT = 20
WRITE_SIZE = 4000
IS_QUEUE_LONG = "--long-queue" in sys.argv
QUEUE_SECONDS = 6 if IS_QUEUE_LONG else 1.4
MAX_QUEUE_SECONDS = 3  # Behind a longer queue, a live holder could not renew in time.
MAX_LOCK_SECONDS = 19


def lock_file(client, path):
    file = client.open_file(path, os.O_RDWR | os.O_CREAT)
    return file, client.library.lock_file(file, fcntl.F_WRLCK, 0)


def hold_lock(cluster, pipe):
    pipe.send(lock_file(cluster.connect_client(), "/dead")[1])
    time.sleep(600)


def write_until_stopped(library, file, stop_event, durations):
    while not stop_event.wait(0.01):
        start_time = time.monotonic()
        library.write_range(file, bytes(WRITE_SIZE), 0)
        durations.append(time.monotonic() - start_time)


def check_promise():
    run_command(*"ip route replace local 127.0.0.1 dev lo table local rto_min 60s".split())
    cluster = Cluster("5m")
    cluster.create_volume(3)
    create_queues(cluster.list_nodes("server"))
    pipe, holder_pipe = multiprocessing.Pipe()
    holder = multiprocessing.Process(target=hold_lock, args=(cluster, holder_pipe), daemon=True)
    holder.start()
    require(pipe.recv() == 0, "the holder's lock was refused")
    contender, *clients = (cluster.connect_client() for _ in range(SESSION_COUNT + 1))
    library, contended_file = contender.library, contender.open_file("/dead", os.O_RDWR)
    files, results = zip(*(lock_file(client, f"/lock-{index}") for index, client in enumerate(clients)))
    require(not any(results), "a free lock was refused")

    set_queue_rates(1e9 if IS_CONTROL else SESSION_COUNT * WRITE_SIZE / QUEUE_SECONDS)
    stop_event, durations = threading.Event(), []
    for file in files:
        start_thread(write_until_stopped, library, file, stop_event, durations)
    is_overloaded = IS_CONTROL or wait_until(lambda: "is overloaded" in cluster.run_admin("status").stdout, 30)
    require_timing(is_overloaded, "the set did not become overloaded")
    durations.clear()
    holder.kill()
    time.sleep(MAX_LOCK_SECONDS)
    stop_event.set()
    set_queue_rates(1e9)
    result = library.lock_file(contended_file, fcntl.F_WRLCK, 2000)
    lost_count = sum(library.pread(file, ctypes.create_string_buffer(1), 1, 0) < 0 for file in files)
    log(outcome := f"the lock gave {result}, {lost_count} live clients lost theirs, {max(durations)=:.1f} s")
    is_queue_valid = IS_QUEUE_LONG or max(durations) < MAX_QUEUE_SECONDS
    require_timing(result == 0 or lost_count or is_queue_valid, "the queue was too long")
    return (result != 0 or lost_count > 0) and outcome


run_test(check_promise)
