"""A program copies a file to its standard output with libshoal, and an outage begins. The library must print nothing.

The read has started an update of the access time, which the set cannot commit before shoal_disconnect ends.
With --control, the access time is recent.
"""
# Properties: seconds=15
import struct
import subprocess
import sys

from harness import IS_CONTROL, Cluster, log, require, require_timing, run_test

CONTENT = b"ACGT\n"
PROGRAM = """
import os, signal, sys
from harness import Client, signal_processes
client = Client(sys.argv[1], raises_errors=True)
file = client.open_file("/input", os.O_RDONLY)
signal_processes(map(int, sys.argv[2:]), signal.SIGSTOP)
os.write(1, client.library.read_range(file, 100))
client.library.close(file)
client.disconnect()
"""


def check_promise():
    cluster = Cluster("5s")
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    client.publish_file("/input", CONTENT)
    if not IS_CONTROL:
        client.utimens("/input", struct.pack("4q", 10**9, 0, 10**9, 0))
    client.disconnect()
    follower_ids = [str(cluster[name].process.pid) for name in cluster.list_members()[1:]]
    command = [sys.executable, "-c", PROGRAM, cluster.client_config, *follower_ids]
    result = subprocess.run(command, capture_output=True)
    require_timing(b"TimeoutError" not in result.stderr, "the leader's read lease ended before the read")
    require(result.returncode == 0, f"the program exited with {result.returncode}: {result.stderr}")
    log(description := f"the program exited with 0, and its output is {result.stdout + result.stderr}")
    return result.stdout + result.stderr != CONTENT and description


run_test(check_promise)
