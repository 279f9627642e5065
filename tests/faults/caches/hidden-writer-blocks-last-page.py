"""Loads below a file's smallest size must rarely fail while their mount writes the file and another truncates it.

The callers are outside the mount's PID namespace, except with --control. With --append, the writes are appends.
A writer that is preempted just after its reply can still make a load fail, so a few failures are accepted.
"""
# Properties: seconds=8 timeout=170 linux=6.6 variant=append
import os
import signal
import subprocess
import sys

from harness import IS_CONTROL, LocalCluster, get_call_result, log, require, run_test, write_file
from harness.races import repeat_calls

MIN_SIZE = 100
WRITE_COUNT = 800
MAX_SIGBUS_COUNT = 4
LOAD_PROGRAM = """
import mmap, os, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 1, prot=mmap.PROT_READ)
print(flush=True)
while mapping[0] == ord("x"):
    pass
"""


def start_loader(path):
    loader = subprocess.Popen([sys.executable, "-c", LOAD_PROGRAM, path], stdout=subprocess.PIPE)
    loader.stdout.readline()
    return loader


def check_loads():
    cluster = LocalCluster(3)
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    local_path, remote_path = cluster.mount_volume(prefix=prefix) + "/file", cluster.mount_volume() + "/file"
    write_file(remote_path, b"x" * MIN_SIZE)
    writer = os.open(local_path, os.O_WRONLY | (os.O_APPEND if "--append" in sys.argv else 0))
    truncation = (os.ftruncate, os.open(remote_path, os.O_WRONLY), MIN_SIZE)
    loader, results, sigbus_count = start_loader(local_path), [], 0

    def write_content():
        results.append(get_call_result(os.pwrite, writer, b"x" * 2 * MIN_SIZE, 0))

    while len(results) < WRITE_COUNT and sigbus_count <= MAX_SIGBUS_COUNT:
        repeat_calls([(write_content,), truncation], 0.2, [])
        if (exit_code := loader.poll()) is not None:
            require(exit_code == -signal.SIGBUS, f"the loading process ended with {exit_code=}")
            sigbus_count += 1
            loader = start_loader(local_path)
    loader.kill()
    success_count = results.count("success")
    log(counts := f"{sigbus_count=}, write_count={len(results)}, {success_count=}")
    require(2 * success_count > len(results), f"most writes failed: {counts}")
    return sigbus_count > MAX_SIGBUS_COUNT and f"loads below the smallest size failed: {counts}"


run_test(check_loads)
