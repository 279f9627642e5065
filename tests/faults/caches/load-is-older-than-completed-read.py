"""A load from a mapping must not give the old bytes after a read on another mount has given the new ones.

The write is still waiting for the mapping's mount, which is stopped. With --control, the write has returned.
With --mapped-reader, that read is a load too.
"""
import mmap
import os
import signal
import subprocess
import sys
import threading
import time

# Properties: seconds=15 timeout=170 variant=mapped-reader
from harness import IS_CONTROL, LocalCluster, run_test


def map_file(path):
    return mmap.mmap(os.open(path, os.O_RDONLY), 0, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ)


def make_reader(path):
    if "--mapped-reader" in sys.argv:
        mapping = map_file(path)
        return lambda: mapping[:]
    descriptor = os.open(path, os.O_RDWR | os.O_DIRECT)
    return lambda: os.pread(descriptor, 3, 0)


def list_violations():
    cluster = LocalCluster(3, mount_options="allow_other")
    writer, reader, mapper = (cluster.mount_volume() for _ in range(3))
    output = os.open(f"{writer}/file", os.O_CREAT | os.O_WRONLY, 0o644)
    os.write(output, b"old")
    read_content = make_reader(f"{reader}/file")
    mapping = map_file(f"{mapper}/file")
    mount_pid = cluster.get_mount(mapper).process.pid
    resumer = subprocess.Popen(["sh", "-c", f"read line; sleep 5; kill -CONT {mount_pid}"], stdin=subprocess.PIPE)
    time.sleep(3)
    assert mapping[:] == b"old"
    os.kill(mount_pid, signal.SIGSTOP)
    resumer.stdin.close()
    write_thread = threading.Thread(target=os.pwrite, args=(output, b"new", 0))
    write_thread.start()
    if IS_CONTROL:
        write_thread.join()
    while read_content() != b"new":
        time.sleep(0.005)
    loaded = mapping[:]
    write_thread.join()
    resumer.wait()
    return [] if loaded == b"new" else [f"a load gave {loaded} after a read had given b'new'"]


run_test(list_violations)
