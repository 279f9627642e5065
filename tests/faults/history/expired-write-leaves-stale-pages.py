"""After a writer has failed, all descriptors and mounts must agree on whether its write took effect.

With --control, the writer is killed without the second partition, so its chunk writes never arrive.
"""
import os
import subprocess
import sys
import threading
import time

# Properties: seconds=80 timeout=170
from harness import IS_CONTROL, BridgedCluster, log, reads_through_page_cache, require, run_test

OFFSET = 1 << 20
FILE_COUNT = 20
WRITER = "import os, sys; f = os.open(sys.argv[1], os.O_WRONLY); os.pwrite(f, b'NEW', 1 << 20)"


def read_bytes(path, flags=0):
    with open(os.open(path, os.O_RDONLY | flags), "rb") as file:
        return os.pread(file.fileno(), 3, OFFSET)


def check_agreement():
    cluster = BridgedCluster(6)
    writer = cluster.mount_volume()
    # A caller that its mount may not trace gets cached handles of quiet files.
    reader = cluster.mount_volume(prefix=["setpriv", "--bounding-set", "-sys_ptrace"])
    third = cluster.mount_volume()
    inode_servers = cluster.locate_path("/")["inode"]["servers"]
    chunk_servers, names = [name for name in cluster.server_names if name not in inode_servers], []
    for index in range(400):
        with open(f"{third}/{index}", "wb") as file:
            os.pwrite(file.fileno(), b"old".ljust(8192), OFFSET)
        if cluster.locate_path(f"/{index}")["later_chunks"][0]["servers"] != inode_servers:
            names.append(str(index))
        if len(names) == FILE_COUNT:
            break
    time.sleep(4)
    require(reads_through_page_cache(f"{reader}/{names[0]}"), "the reader uses direct I/O")
    descriptors = [os.open(f"{reader}/{name}", os.O_RDONLY) for name in names]

    def read_repeatedly(descriptor):
        deadline = time.monotonic() + 45
        while time.monotonic() < deadline:
            os.pread(descriptor, 3, OFFSET)
            time.sleep(0.05)

    def apply_partition(side, other_side, seconds):
        cluster.set_partition(side, other_side)
        time.sleep(seconds)

    for descriptor in descriptors:
        threading.Thread(target=read_repeatedly, args=[descriptor]).start()
    # The writes are opened in their inodes, and expire there after 10 s. The reader always reaches every server.
    apply_partition(["m0"] + inode_servers, chunk_servers, 0)
    for name in names:
        subprocess.Popen([sys.executable, "-c", WRITER, f"{writer}/{name}"], stderr=subprocess.DEVNULL)
    apply_partition(["m0"] + inode_servers, chunk_servers, 16)
    if not IS_CONTROL:
        apply_partition(inode_servers, ["m0"] + chunk_servers, 5)
    cluster.mounts[0].process.kill()
    cluster.mounts[0].process.wait(60)
    apply_partition(["m0"], cluster.server_names, 30)

    violation_count = 0
    for name, descriptor in zip(names, descriptors):
        results = dict(
            third_mount=read_bytes(f"{third}/{name}"),
            direct=read_bytes(f"{reader}/{name}", os.O_DIRECT),
            open_descriptor=os.pread(descriptor, 3, OFFSET),
        )
        os.close(descriptor)
        time.sleep(0.2)
        results["after_reopen"] = read_bytes(f"{reader}/{name}")
        if len(set(results.values())) > 1:
            log(f"file {name}, 30 s after the writer's end: {results}")
        violation_count += len(set(results.values())) > 1
    log(f"{violation_count} of {len(names)} files have two different contents")
    return violation_count


run_test(check_agreement)
