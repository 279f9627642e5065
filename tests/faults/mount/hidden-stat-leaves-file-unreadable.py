"""Callers outside the mount's PID namespace resize a file beside another mount's truncations, and exit.

Afterwards a page fault on the idle, reopened file must succeed. With --control the mount shares their PID namespace.
"""
# Properties: seconds=60
import contextlib
import mmap
import os
import random
import time

from harness import IS_CONTROL, MIB, LocalCluster, run_test, write_file

MIN_SIZE, FILE_COUNT, LOAD_SECONDS = 9000, 3, 2


def load_last_byte(path):
    """Returns the wait status of a process that maps `path` and loads its last byte."""
    if (process_id := os.fork()) == 0:
        mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)[-1]
        os._exit(0)
    return os.waitpid(process_id, 0)[1]


def start_worker(path, operation):
    if process_id := os.fork():
        return process_id
    random.seed()
    flags = {"append": os.O_WRONLY | os.O_APPEND, "truncate": os.O_WRONLY, "fallocate": os.O_WRONLY}
    descriptor = os.open(path, flags.get(operation, os.O_RDONLY))
    mapping = operation == "load" and mmap.mmap(descriptor, MIN_SIZE, prot=mmap.PROT_READ)
    copy, deadline = os.memfd_create("copy"), time.monotonic() + LOAD_SECONDS
    functions = {
        "append": lambda: os.write(descriptor, b"a" * random.randrange(1, 9000)),
        "truncate": lambda: os.ftruncate(descriptor, MIN_SIZE + random.choice([0, 0, 100, 5000])),
        "fallocate": lambda: os.posix_fallocate(descriptor, 0, MIN_SIZE + random.randrange(20000)),
        "sendfile": lambda: os.sendfile(copy, descriptor, 0, MIB),
        "load": lambda: os.pwrite(copy, mapping, 0),
    }
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):  # fallocate-beside-truncation-stalls checks these errors.
            functions[operation]()
        time.sleep(random.random() * 0.006)
    os._exit(0)


def check_idle_file():
    cluster = LocalCluster(3)
    local = cluster.mount_volume(prefix=[] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"])
    remote, process_ids = cluster.mount_volume(), []
    for index in range(FILE_COUNT):
        write_file(f"{remote}/{index}", b"p" * MIN_SIZE)
        process_ids += [start_worker(f"{local}/{index}", name) for name in ("fallocate", "append", "sendfile", "load")]
        process_ids.append(start_worker(f"{remote}/{index}", "truncate"))
    for process_id in process_ids:
        os.waitpid(process_id, 0)
    time.sleep(5)
    for index in range(FILE_COUNT):
        if status := load_last_byte(f"{local}/{index}"):
            return f"a page fault on idle file {index} gave signal {status & 127}"


run_test(check_idle_file)
