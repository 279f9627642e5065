"""A client is killed after a buffered shoal_pwrite_ordered of 3 MiB has returned. The file must have all or none.

The set of a later chunk is down, so that the kill finds it unsaved. With --control, the call is a shoal_pwrite.
"""
# Properties: seconds=60
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, MIB, Cluster, log, make_directory_on_set, require, run_test

RECORD_SIZE = 3 * MIB
FILE_COUNT = 6
WRITER = f"""
import os, sys
from harness import Client, Library
from harness.buffering import open_library_tail
client = Client(sys.argv[2])
file = client.open_file(sys.argv[1], os.O_CREAT | os.O_WRONLY | Library.O_WRITE_BEHIND)
open_library_tail(client.library, file, b"aaa")
print(client.library.{"pwrite" if IS_CONTROL else "pwrite_ordered"}(file, b"x" * {RECORD_SIZE}, {RECORD_SIZE}, 3))
sys.stdout.flush()
sys.stdin.read()
"""


def check_promise():
    cluster = Cluster("30s")
    cluster.create_volume(6)
    client = cluster.connect_client()
    directory = make_directory_on_set(cluster, client, "job", 1)
    cluster.stop_nodes(*(stopped_names := cluster.list_members(2)[:2]))
    paths, writers = [f"{directory}/output{index}" for index in range(FILE_COUNT)], []
    for path in paths:
        command = [sys.executable, "-c", WRITER, path, cluster.client_config]
        writers.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        require(int(writers[-1].stdout.readline()) == RECORD_SIZE, "the call was short")
    time.sleep(1)
    for writer in writers:
        writer.kill()
    for name in stopped_names:
        cluster[name].start()
    root = cluster.mount_volume()
    log(sizes := [os.path.getsize(root + path) - 3 for path in paths])
    if any(size % RECORD_SIZE for size in sizes):
        return f"each file had one call of {RECORD_SIZE} bytes, and their sizes are {sizes}"


run_test(check_promise)
