"""After SIGKILL of a mount and its watchdog during a removal of modified pages, calls hang instead of failing.

With --control: no page is modified.
"""
import mmap
import multiprocessing
import os
import signal
import subprocess
import time

# Properties: seconds=30 lock=process_ids_2 timeout=170
from harness import IS_CONTROL, LocalCluster, list_children, log, run_test


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("first")
    return cluster


def run_writer(path, channel):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR, 0o644)
    os.ftruncate(descriptor, 16 << 20)
    mapping = mmap.mmap(descriptor, 16 << 20)
    mapping[:] = b"x" * len(mapping)
    if IS_CONTROL:
        mapping.flush()
    channel.send("stored")
    channel.recv()


def check_promise(cluster):
    mount = cluster.mounts[0]
    channel, worker_channel = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(target=run_writer, args=(mount.path + "/table", worker_channel)).start()
    channel.recv()
    mount.start_partition()
    time.sleep(4)
    for process_id in list_children(mount.process_id) + [mount.process_id]:
        os.kill(process_id, signal.SIGKILL)
    time.sleep(1)
    caller = subprocess.Popen(["stat", mount.path + "/missing"], stderr=subprocess.PIPE, text=True)
    try:
        log("stat:", caller.communicate(timeout=15)[1].rsplit(": ", 1)[-1].strip())
        return False
    except subprocess.TimeoutExpired:
        log("stat is still blocked 16 s after SIGKILL")
        return True


run_test(check_promise, start_cluster())
