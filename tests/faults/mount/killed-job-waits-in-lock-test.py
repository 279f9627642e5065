"""A job in F_GETLK must end at SIGKILL while its set is down, and the file's locks must work afterwards.

With --control, the set stays up.
"""
# Properties: seconds=15
import fcntl
import os
import signal
import subprocess
import sys
import time

from harness import IS_CONTROL, Cluster, require, run_test, signal_processes, wait_until, write_file

TIMEOUT_SECONDS = 20
JOB = """
import fcntl, os, struct, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
os.write(1, b".")
while True:
    fcntl.fcntl(descriptor, fcntl.F_GETLK, struct.pack("hhqqi", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))
"""


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(3)
    write_file(path := cluster.mount_volume() + "/file", b"")
    job = subprocess.Popen([sys.executable, "-c", JOB, path], stdout=subprocess.PIPE)
    require(job.stdout.read(1), "the job has not opened the file")
    process_ids = [] if IS_CONTROL else [cluster[name].process.pid for name in cluster.server_names]
    signal_processes(process_ids, signal.SIGSTOP)
    time.sleep(2)
    job.kill()
    has_ended = wait_until(lambda: job.poll() is not None, TIMEOUT_SECONDS)
    signal_processes(process_ids, signal.SIGCONT)
    fcntl.lockf(os.open(path, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
    return not has_ended and f"the job had not ended {TIMEOUT_SECONDS} s after SIGKILL"


run_test(check_promise)
