"""A mount that is process 1 of its PID namespace gets SIGHUP with its process group, as when its terminal closes.

Promise: after another client has overwritten the files, a load from a mapping must give the new byte or SIGBUS.
The mount must keep serving, unless the signal is SIGABRT (--abort) or SIGTERM (--control).
"""
# Properties: seconds=30 variant=abort
import collections
import mmap
import os
import resource
import signal
import subprocess
import sys

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, Cluster, list_children, log, read_file, require_within, run_test
from harness import write_file
from harness.mappings import check_load

FILE_COUNT, FILE_SIZE = 300, 16 * mmap.PAGESIZE
SIGNAL_NUMBER = signal.SIGTERM if IS_CONTROL else signal.SIGABRT if "--abort" in sys.argv else signal.SIGHUP


def check_promise():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    cluster = Cluster("30s")
    cluster.create_volume(3)
    remote = cluster.mount_volume()
    os.mkdir(path := TEST_DIRECTORY + "/container")
    command = ["unshare", "-p", "-f", "setsid", "env", "--default-signal", SHOAL, "mount", "-f", "--config"]
    container = subprocess.Popen([*command, cluster.client_config, path])
    require_within(lambda: f" {path} ".encode() in read_file("/proc/self/mounts"), 30, "the mount appears")
    mappings = []
    for index in range(FILE_COUNT):
        write_file(f"{remote}/{index}", b"a" * FILE_SIZE)
        with open(f"{path}/{index}", "rb") as file:
            mappings.append(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
        mappings[-1][:]
    os.killpg(list_children(container.pid)[0], SIGNAL_NUMBER)
    if SIGNAL_NUMBER != signal.SIGHUP:
        log(f"the container has exit_code={container.wait(60)}")
    for index in range(FILE_COUNT):
        with open(f"{remote}/{index}", "r+b", buffering=0) as file:
            file.write(b"b")
    results = collections.Counter(check_load(mapping, 0, ord("b")) for mapping in mappings)
    log(results)
    stale_count = FILE_COUNT - results[None] - results["the load raised SIGBUS"]
    if stale_count:
        return f"{stale_count} of {FILE_COUNT} mappings have the old byte after its overwrite"
    return SIGNAL_NUMBER == signal.SIGHUP and container.poll() is not None and f"SIGHUP gave {container.returncode=}"


run_test(check_promise)
