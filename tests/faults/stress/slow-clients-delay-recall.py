"""A stopped writer delays the use of its file by 12 s, also while two other clients have a slow link.

Promise: V3, V6 (docs/guarantees.md, docs/limits.md): a dead client delays the use of its buffered writes by 12 s.

Trigger: two library sessions on one host publish small files over a link of 1 Mbit/s. The servers are idle. A mount
with buffered writes is stopped, and a fourth client reads its file. With --control, the publishers share one session.
With --mapping, the mount has stored to a shared mapping instead.
"""
# Properties: seconds=70 variant=mapping
import itertools
import mmap
import os
import signal
import sys
import time

from harness import IS_CONTROL, Cluster, create_client_namespace, log, run_test, start_thread, wait_until
from harness.buffering import open_tail

THREAD_COUNT, FILE_SIZE = 40, 60000
TIMEOUT_SECONDS = 36


def publish_repeatedly(client, path):
    for _ in range(100):
        client.publish_file(path, bytes(FILE_SIZE))


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(3)
    mount, reader = cluster.add_mount(options="write_behind"), cluster.connect_client()
    create_client_namespace("1mbit").move_calling_thread()
    clients = itertools.cycle([cluster.connect_client() for _ in range(1 if IS_CONTROL else 2)])
    for index in range(THREAD_COUNT):
        start_thread(publish_repeatedly, next(clients), f"/file-{index}")
    time.sleep(20)
    descriptor = os.open(mount.path + "/output", (os.O_RDWR if "--mapping" in sys.argv else os.O_WRONLY) | os.O_CREAT)
    open_tail(descriptor)
    if "--mapping" in sys.argv:
        mapping = mmap.mmap(descriptor, 5)
        mapping[:] = b"FIRST"
    else:
        os.write(descriptor, b"second\n")
    mount.process.send_signal(signal.SIGSTOP)
    start_time, contents = time.monotonic(), []
    start_thread(lambda: contents.append(reader.read_file("/output")))
    has_returned = wait_until(lambda: bool(contents), TIMEOUT_SECONDS)
    log(f"{contents=} after {time.monotonic() - start_time:.0f} s")
    mount.process.send_signal(signal.SIGCONT)
    return not has_returned and f"the read of the stopped writer's file has not returned after {TIMEOUT_SECONDS} s"


run_test(check_promise)
