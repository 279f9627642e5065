"""A fenced writer's close succeeds if another process on its mount has used the file since the loss.

With --control: no other process uses the file.
"""
import errno
import mmap
import multiprocessing
import os
import subprocess
import time

# Properties: seconds=20 timeout=170
from harness import IS_CONTROL, LocalCluster, log, run_test


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("first")
    cluster.add_mount("second")
    return cluster


def run_writer(path, channel):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR, 0o644)
    os.write(descriptor, b"old")
    mapping = mmap.mmap(descriptor, 3)
    mapping[:] = b"new"
    channel.send("stored")
    channel.recv()
    try:
        os.close(descriptor)
        channel.send("success")
    except OSError as error:
        channel.send(errno.errorcode[error.errno])


def read_file(path):
    return subprocess.run(["timeout", "60", "cat", path], capture_output=True).stdout


def check_promise(cluster):
    first, second = cluster.mounts
    channel, worker_channel = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(target=run_writer, args=(first.path + "/value", worker_channel)).start()
    channel.recv()
    first.start_partition()
    read_file(second.path + "/value")  # Returns after 12 s, when the first mount is fenced.
    first.end_partition()
    os.stat(first.path + "/value")
    time.sleep(5)
    if not IS_CONTROL:
        read_file(first.path + "/value")
    channel.send("close")
    result, content = channel.recv(), read_file(second.path + "/value")
    log(f"the writer's close: {result}; the file has {content}")
    return result == "success" and content != b"new"


run_test(check_promise, start_cluster())
