"""A dead client's lock expires in time, also while two other clients have a slow link.

Promise: the locks of a dead client last 15 to 19 s (docs/guarantees.md).

Trigger: two library sessions on one host publish small files over a link of 1 Mbit/s. The servers are idle. A lock's
holder is killed, and a fourth client keeps requesting that lock. With --quiet, it sends nothing for the first 19 s.
With --control, the publishers share one session.
"""
# Properties: seconds=45 variant=quiet
import fcntl
import itertools
import multiprocessing
import os
import sys
import time

from harness import (IS_CONTROL, Cluster, create_client_namespace, log, require, require_timing, run_test, start_thread,
                     wait_until)

THREAD_COUNT, FILE_SIZE = 40, 60000
MAX_LOCK_SECONDS = 19


def hold_lock(cluster, pipe):
    client = cluster.connect_client()
    pipe.send(client.library.lock_file(client.open_file("/lock", os.O_RDWR | os.O_CREAT), fcntl.F_WRLCK, 0))
    time.sleep(600)


def publish_repeatedly(client, path):
    for _ in range(100):
        client.publish_file(path, bytes(FILE_SIZE))


def start_publishers(cluster):
    create_client_namespace("1mbit").move_calling_thread()
    clients = itertools.cycle([cluster.connect_client() for _ in range(1 if IS_CONTROL else 2)])
    for index in range(THREAD_COUNT):
        start_thread(publish_repeatedly, next(clients), f"/file-{index}")


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(3)
    pipe, holder_pipe = multiprocessing.Pipe()
    holder = multiprocessing.Process(target=hold_lock, args=(cluster, holder_pipe), daemon=True)
    holder.start()
    require(pipe.recv() == 0, "the holder's lock was refused")
    contender = cluster.connect_client()
    start_thread(start_publishers, cluster)
    time.sleep(12)
    is_overloaded = IS_CONTROL or wait_until(lambda: "is overloaded" in cluster.run_admin("status").stdout, 10)
    holder.kill()
    deadline = time.monotonic() + MAX_LOCK_SECONDS
    if "--quiet" in sys.argv:
        time.sleep(MAX_LOCK_SECONDS)
    file = contender.open_file("/lock", os.O_RDWR)
    while (result := contender.library.lock_file(file, fcntl.F_WRLCK, 500)) != 0 and time.monotonic() < deadline:
        pass
    log(outcome := f"the lock gave {result} at {time.monotonic() - deadline:+.1f} s from its deadline")
    require_timing(is_overloaded or result != 0 or "--quiet" not in sys.argv, "the set did not count as overloaded")
    return result != 0 and outcome


run_test(check_promise)
