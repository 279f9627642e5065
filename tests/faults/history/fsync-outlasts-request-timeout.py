"""While the set is down, fsync must fail after about request_timeout.

A burst of writes precedes it, of which the last are buffered. With --control, they are longer.
"""
import signal
import subprocess
import sys
import time

# Properties: seconds=100 timeout=170
from harness import IS_CONTROL, BridgedCluster, log, require_timing, run_test, signal_processes

TIMEOUT_SECONDS = 4
WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
for index in range(24):
    if index == 3:
        print(flush=True)
        input()
    os.write(descriptor, b"x" * int(sys.argv[2]))
try:
    os.fsync(descriptor)
except OSError as error:
    print(error.strerror, flush=True)
"""


def measure_fsync():
    cluster = BridgedCluster(3, request_timeout=f"{TIMEOUT_SECONDS}s")
    root = cluster.mount_volume(options="write_behind")
    time.sleep(3)
    writer = subprocess.Popen(
        [sys.executable, "-c", WRITER, f"{root}/file", "4096" if IS_CONTROL else "10"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    writer.stdout.readline()
    signal_processes([cluster[name].process.pid for name in cluster.server_names], signal.SIGKILL)
    start = time.monotonic()
    print(file=writer.stdin, flush=True)
    error, duration = writer.stdout.readline().strip(), time.monotonic() - start
    log(
        f"fsync failed with {error!r} after {duration:.1f} s, which is {duration / TIMEOUT_SECONDS:.1f} times"
        " request_timeout"
    )
    require_timing(error, "the writes were not buffered")
    return duration > 4 * TIMEOUT_SECONDS


run_test(measure_fsync)
