"""A program that runs on a stopped mount must not be overwritten by another mount.

With --mapping, its mount runs, and the other mount stores to a shared mapping of the program.
With --control, its mount runs, and the other mount calls write.
"""
# Properties: seconds=5 variant=mapping
import mmap
import os
import shutil
import signal
import subprocess
import sys

from harness import IS_CONTROL, Cluster, get_call_result, read_file, require, run_test, wait_until
from harness.mappings import store_in_child

USES_MAPPING = "--mapping" in sys.argv and not IS_CONTROL


def overwrite_program(path):
    descriptor = os.open(path, os.O_RDWR)
    if USES_MAPPING:
        store_in_child(mmap.mmap(descriptor, 3), b"new")
    else:
        os.pwrite(descriptor, b"new", 0)
    os.fsync(descriptor)


def check_program():
    cluster = Cluster("120s")
    cluster.create_volume(3)
    runner, path = cluster.add_mount(), cluster.mount_volume() + "/bash"
    shutil.copy(shutil.which("bash"), path)
    command = [runner.path + "/bash", "-c", "echo; read line"]
    job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(job.stdout.readline(), "the program did not start")
    if not IS_CONTROL and not USES_MAPPING:
        os.kill(runner.process_id, signal.SIGSTOP)
        os.waitpid(runner.process_id, os.WUNTRACED)
    if not wait_until(lambda: get_call_result(overwrite_program, path) == "success", 20, 1):
        return None
    return read_file(path).startswith(b"new") and "the running program was overwritten without an error"


run_test(check_program)
