"""A mount does not notice the death of its watchdog. In every later partition it serves stale pages.

With --control: the watchdog is not killed.
"""
import mmap
import multiprocessing
import os
import signal
import time

# Properties: seconds=20 timeout=170
from harness import IS_CONTROL, LocalCluster, list_children, log, run_test


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("reader")
    cluster.add_mount("writer")
    return cluster


def run_reader(path, channel):
    mapping = mmap.mmap(os.open(path, os.O_RDONLY), 3, prot=mmap.PROT_READ)
    while True:
        channel.send(mapping[:])
        channel.recv()


def check_promise(cluster):
    reader, writer = cluster.mounts
    with open(writer.path + "/value", "wb") as file:
        file.write(b"old")
    if not IS_CONTROL:
        (watchdog_id,) = list_children(reader.process_id)
        os.kill(watchdog_id, signal.SIGKILL)
    time.sleep(5)
    channel, worker_channel = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(
        target=run_reader, args=(reader.path + "/value", worker_channel)
    ).start()
    worker_channel.close()
    try:
        assert channel.recv() == b"old"
        reader.start_partition()
        with open(writer.path + "/value", "r+b") as file:
            file.write(b"new")
        time.sleep(5)
        channel.send("load")
        result = channel.recv() if channel.poll(3) else "it waits"
    except EOFError:
        result = "it fails"
    log(f"load 5 s after the other mount's write and close: {result}; log: {reader.read_log().splitlines()[1:]}")
    return result == b"old"


run_test(check_promise, start_cluster())
