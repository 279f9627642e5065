"""After `shoal clients evict`, a load from a mapping on a snapshot's mount returns no data, also if it is paused.

With --control, the mount keeps running.
"""
# Properties: seconds=45
import json
import os
import signal
import subprocess
import sys
import time

from harness import IS_CONTROL, Cluster, read_file, require_within, run_test, wait_until, write_file

READER = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
print(mapping[0], flush=True)
input()
print(mapping[0], flush=True)
"""


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    write_file(cluster.mount_volume() + "/file", b"\1" * 4096)
    cluster.run_checked("snapshot", "create", "/", "first")
    mount = cluster.add_mount(options="snapshot=first")
    with open("loads", "w") as output:
        command = [sys.executable, "-c", READER, mount.path + "/file"]
        reader = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output)
    require_within(lambda: read_file("loads") == b"1\n", 60, "the reader has loaded from the mapping")
    clients = json.loads(cluster.run_checked("clients", "--json").stdout)["clients"]
    if not IS_CONTROL:
        mount.process.send_signal(signal.SIGSTOP)
    cluster.run_checked("clients", "evict", next(item["id"] for item in clients if item["mount_point"] == mount.path))
    time.sleep(2)
    os.write(reader.stdin.fileno(), b"\n")
    wait_until(lambda: reader.poll() is not None or read_file("loads") != b"1\n", 30)
    has_loaded = read_file("loads") != b"1\n"
    mount.process.send_signal(signal.SIGCONT)
    return has_loaded and "a load succeeded after the eviction"


run_test(check_promise)
