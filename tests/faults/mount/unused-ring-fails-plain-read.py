"""A repeated pread must succeed in a process that has an unused, unmapped ring.

Signals wake the caller, which has a low priority, so /proc often shows no call. With --control there is no signal.
"""
# Properties: seconds=6
import collections
import ctypes
import os
import signal
import time

from harness import IS_CONTROL, LocalCluster, require, run_test, write_file

SYS_IO_URING_SETUP = 425
DURATION_SECONDS = 4
SIGNAL_PERIOD_SECONDS = 0.0001


def check_reads():
    path = LocalCluster(3).mount_volume() + "/file"
    write_file(path, b"abc")
    ring_descriptor = ctypes.CDLL(None).syscall(SYS_IO_URING_SETUP, 1, ctypes.create_string_buffer(120))
    require(ring_descriptor >= 0, "io_uring_setup failed")
    descriptor = os.open(path, os.O_RDWR)
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    signal.signal(signal.SIGALRM, lambda *_: None)
    if not IS_CONTROL:
        signal.setitimer(signal.ITIMER_REAL, SIGNAL_PERIOD_SECONDS, SIGNAL_PERIOD_SECONDS)
    result_counts = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        try:
            result_counts[os.pread(descriptor, 3, 0)] += 1
        except OSError as error:
            result_counts[error.strerror] += 1
    signal.setitimer(signal.ITIMER_REAL, 0)
    return not set(result_counts) <= {b"abc"} and f"the reads gave {dict(result_counts)}"


run_test(check_reads)
