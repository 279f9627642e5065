"""After a pause, a client that has only read a mapped file returns bytes that a finished store has replaced.

Each read starts after the store. With --control, the readers are resumed before the store, and are not fenced.
"""

import mmap
import os
import signal
import subprocess
import sys
import threading

# Properties: seconds=20 timeout=170
from harness import IS_CONTROL, LocalCluster, require, run_test, write_file

LIBRARY_READER = """
import os, sys
from harness import Client
client = Client(sys.argv[1], raises_errors=True)
file = client.open_file("/library", os.O_RDONLY)
while os.read(0, 1):
    os.write(1, client.library.read_range(file, 3))
"""


def map_new_file(path):
    write_file(path, bytes(4096))
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    mapping[:3] = b"old"
    return mapping


def store_in_child(mapping):
    """A page fault would hold the interpreter's lock."""
    if (process_id := os.fork()) == 0:
        mapping[:3] = b"new"
        os.kill(os.getpid(), signal.SIGSTOP)  # An exit would close descriptors on the paused mount.
    return process_id


def check_promise():
    cluster = LocalCluster(3)
    paused, healthy = cluster.add_mount(), cluster.mount_volume()
    write_file(healthy + "/library", b"")
    command = [sys.executable, "-c", LIBRARY_READER, cluster.client_config]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    mappings = [map_new_file(f"{healthy}/{name}") for name in ("mount", "library")]
    descriptor = os.open(paused.path + "/mount", os.O_RDONLY | os.O_DIRECT)

    def signal_readers(signal_number):
        for process_id in (paused.process_id, process.pid):
            os.kill(process_id, signal_number)

    def read_files():
        process.stdin.write(b"r")
        return {"pread with O_DIRECT": os.pread(descriptor, 3, 0), "shoal_pread": process.stdout.read(3)}

    for _ in range(2):
        require(set(read_files().values()) == {b"old"}, "a reader missed the first store")
    signal_readers(signal.SIGSTOP)
    if IS_CONTROL:
        signal_readers(signal.SIGCONT)
    for process_id in [store_in_child(mapping) for mapping in mappings]:
        require(os.WIFSTOPPED(os.waitpid(process_id, os.WUNTRACED)[1]), "a store failed")
    threading.Timer(0.5, signal_readers, (signal.SIGCONT,)).start()
    return [f"{name} returned {value}, expected b'new'" for name, value in read_files().items() if value != b"new"]


run_test(check_promise)
