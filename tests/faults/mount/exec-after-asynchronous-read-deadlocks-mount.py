"""A process calls execve while its asynchronous read is unanswered. The call must return, and the mount must keep
answering.

Up to Linux 6.18 at least, execve waits for that read while it holds a lock that files of /proc need.
With --control, the process exits instead.
"""
# Properties: seconds=10
import os
import signal
import subprocess
import sys
import time

from harness import IS_CONTROL, Cluster, read_file, require, run_test, wait_until, write_file

TIMEOUT_SECONDS = 20
JOB = """
import ctypes, mmap, os, struct, sys
setup_number, submit_number = dict(x86_64=(206, 209), aarch64=(0, 2))[os.uname().machine]
syscall, context, buffer = ctypes.CDLL(None).syscall, ctypes.c_ulong(), mmap.mmap(-1, mmap.PAGESIZE)
assert syscall(setup_number, 1, ctypes.byref(context)) == 0
descriptor = os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT)
address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
control_block = ctypes.c_char_p(struct.pack("20xIQQ24x", descriptor, address, len(buffer)))
os.write(1, b".")
os.read(0, 1)
assert syscall(submit_number, context, ctypes.c_long(1), ctypes.byref(control_block)) == 1
os.write(1, b".")
if sys.argv[2] == "exec":
    os.execv("/bin/true", ["true"])
"""


def check_promise():
    cluster = Cluster("10s")
    cluster.create_volume(3)
    mount = cluster.add_mount()
    write_file(path := mount.path + "/input", bytes(65536))
    command = [sys.executable, "-c", JOB, path, "exit" if IS_CONTROL else "exec"]
    job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(job.stdout.read(1), "the job has not opened the file")
    os.kill(mount.process_id, signal.SIGSTOP)
    job.stdin.close()
    require(job.stdout.read(1), "the job has not submitted its read")
    time.sleep(1)
    os.kill(mount.process_id, signal.SIGCONT)
    if not wait_until(lambda: job.poll() is not None, TIMEOUT_SECONDS):
        return f"the job had not ended after {TIMEOUT_SECONDS} s"
    return read_file(path) != bytes(65536) and "the file has other content"


run_test(check_promise)
