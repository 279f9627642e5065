"""Another program takes every block that the servers of a set release. A truncation must still free space.

strace stops a server after each release, and the program resumes it once it has taken those blocks.
With --control, that program removes its files again.
"""
# Properties: seconds=35 timeout=400 needs=loop
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    IS_CONTROL,
    MIB,
    Cluster,
    fill_disk,
    publish_files,
    read_status_field,
    require_within,
    run_test,
    wait_until,
)

PATHS = [f"/file{index}" for index in range(20)]
STRACE = ["strace", "-fqq", "--trace=ftruncate", "--inject=ftruncate:signal=SIGSTOP"]


def check_truncations():
    cluster = Cluster("15s", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, 128)
    cluster.create_volume(3)
    client, nodes = cluster.connect_client(), cluster.list_nodes("server")
    publish_files(client, PATHS, MIB)
    descriptors = [os.open(disk + "/other", os.O_WRONLY | os.O_CREAT) for disk in cluster.disks.values()]
    is_filling, fill_lock = True, threading.Lock()

    def fill_disks():
        with fill_lock:
            for descriptor in descriptors if is_filling else []:
                fill_disk(descriptor)

    def take_releases(node, trace):
        for line in trace:
            if "stopped by SIGSTOP" in line:
                fill_disks()
                node.process.send_signal(signal.SIGCONT)

    def change_until_exhausted():
        for _ in range(2000):
            if all(os.path.getsize(node.data_directory + "/emergency-ballast") < 4096 for node in nodes):
                return
            client.chmod(PATHS[0], 0o600)

    def free_space():
        for path in PATHS:
            if result := client.truncate(path, 0):
                return f"no space was freed: shoal_truncate returned {result}"
        if not wait_until(lambda: client.publish_file("/new", bytes(MIB)) == 0, 20):
            return f"no space was freed by the truncation of {len(PATHS)} files"

    for node in nodes:
        tracer = subprocess.Popen([*STRACE, f"-p{node.process.pid}"], stderr=subprocess.PIPE, text=True)
        threading.Thread(target=take_releases, args=(node, tracer.stderr), daemon=True).start()
        require_within(lambda: read_status_field(node.process.pid, "TracerPid"), 60, "strace has attached")
    fill_disks()
    changes = ThreadPoolExecutor().submit(change_until_exhausted)
    deadline = time.monotonic() + 60
    while not changes.done() and time.monotonic() < deadline:
        fill_disks()
        time.sleep(0.01)
    with fill_lock:
        is_filling = not IS_CONTROL
        for descriptor in descriptors if IS_CONTROL else []:
            os.ftruncate(descriptor, 0)
    return free_space()


run_test(check_truncations)
