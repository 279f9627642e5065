"""A write that overlaps a link on another mount must reach that mount's mapping. --control leaves out the link.

Two short pauses fix the order: the link is prepared, the write is proposed, the link commits, the write commits.
"""
import mmap
import os
import signal
import subprocess
import threading
import time

# Properties: seconds=50 timeout=175
from harness import IS_CONTROL, LocalCluster, run_test

ROUND_COUNT = 3


def run_round(cluster, mounts, directory, index):
    writer, linker, bystander = mounts
    with open(f"{writer}/file{index}", "wb") as file:
        file.write(b"old")
    output = os.open(f"{writer}/file{index}", os.O_WRONLY)
    marker = os.open(f"{writer}/marker{index}", os.O_WRONLY | os.O_CREAT)
    mapping = mmap.mmap(os.open(f"{linker}/file{index}", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    inode = cluster.locate_path(f"/file{index}")["inode"]
    leader = cluster.get_leader(inode["set_id"])
    follower_pids = [cluster.get_pid(name) for name in inode["servers"] if name != leader]
    resumer = subprocess.Popen(
        ["sh", "-c", 'read line; sleep 0.1; kill -CONT "$@"', "sh", *map(str, follower_pids)], stdin=subprocess.PIPE
    )
    for _ in range(60):  # Takes a lease on the link's directory.
        os.stat(bystander + directory)
        time.sleep(0.05)
    assert mapping[:] == b"old"

    cluster.get_mount(bystander).process.send_signal(signal.SIGSTOP)
    link_thread = threading.Thread(
        target=lambda: IS_CONTROL or os.link(f"{linker}/file{index}", f"{linker}{directory}/link{index}")
    )
    link_thread.start()
    time.sleep(0.05)
    os.write(marker, b"x")  # A commit renews the leader's lease.
    for pid in follower_pids:
        os.kill(pid, signal.SIGSTOP)
    resumer.stdin.close()
    time.sleep(0.005)
    write_thread = threading.Thread(target=lambda: (os.pwrite(output, b"new", 0), os.fsync(output)))
    write_thread.start()
    time.sleep(0.01)
    cluster.get_mount(bystander).process.send_signal(signal.SIGCONT)
    link_thread.join()
    mapping[0]
    write_thread.join()

    time.sleep(10)
    assert open(f"{bystander}/file{index}", "rb").read() == b"new"
    return [] if mapping[:] == b"new" else [f"round {index}: 10 s after the write returned, the load gave {mapping[:]}"]


def list_violations():
    cluster = LocalCluster(6, mount_options="allow_other")
    mounts = [cluster.mount_volume() for _ in range(3)]
    root_set_id = cluster.locate_path("/")["inode"]["set_id"]
    for index in range(40):
        directory = f"/directory{index}"
        os.mkdir(mounts[0] + directory)
        if cluster.locate_path(directory)["inode"]["set_id"] != root_set_id:
            break
    return [line for index in range(ROUND_COUNT) for line in run_round(cluster, mounts, directory, index)]


run_test(list_violations)
