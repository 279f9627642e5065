"""flock returns success for a lock that expired before the call returned, and that another mount now holds.

With --control: the request is lost too, and not only its reply.
"""
import fcntl
import multiprocessing
import os
import time

# Properties: seconds=30 timeout=170
from harness import IS_CONTROL, LocalCluster, log, run_test


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("first")
    cluster.add_mount("second")
    return cluster


def try_lock(path, channel):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY, 0o644)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    time.sleep(3)  # The watch of the file is then renewed only every 1.2 s.
    channel.send("opened")
    channel.recv()
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        channel.send("success")
    except OSError as error:
        channel.send(error.strerror)
    channel.recv()


def check_promise(cluster):
    first, second = cluster.mounts
    channel, worker_channel = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(target=try_lock, args=(first.path + "/lock", worker_channel)).start()
    channel.recv()
    first.start_partition() if IS_CONTROL else first.drop_replies()
    channel.send("lock")
    time.sleep(0.1)
    first.start_partition()
    start_time = time.monotonic()
    holder = os.open(second.path + "/lock", os.O_WRONLY)
    fcntl.flock(holder, fcntl.LOCK_EX)
    log(f"second mount: has the exclusive lock from {time.monotonic() - start_time:.1f} s on, and keeps it")
    time.sleep(2)
    first.end_partition()
    result = channel.recv()
    log(f"first mount: flock(LOCK_EX | LOCK_NB) returns at {time.monotonic() - start_time:.1f} s: {result}")
    return result == "success"


run_test(check_promise, start_cluster())
