"""While the set is down, fsync must fail after about request_timeout.

With --control, the buffered writes do not overlap.
"""
import subprocess
import sys
import time

# Properties: seconds=100 timeout=170
from harness import IS_CONTROL, BridgedCluster, log, run_test

TIMEOUT_SECONDS = 4
WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
for index in range(24):
    if index == 3:
        print(flush=True)
        input()
    os.pwrite(descriptor, b"progress %2d" % index, index * int(sys.argv[2]))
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
        [sys.executable, "-c", WRITER, f"{root}/file", "4096" if IS_CONTROL else "0"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    writer.stdout.readline()
    cluster.stop_nodes(*cluster.server_names)
    start = time.monotonic()
    print(file=writer.stdin, flush=True)
    error, duration = writer.stdout.readline().strip(), time.monotonic() - start
    log(
        f"fsync failed with {error!r} after {duration:.1f} s, which is {duration / TIMEOUT_SECONDS:.1f} times"
        " request_timeout"
    )
    return duration > 4 * TIMEOUT_SECONDS


run_test(measure_fsync)
