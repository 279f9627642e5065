"""Servers restart on an XFS that another program has filled. Reads work, and removals free space.

Promise: a crash of any processes only delays calls (D2). On a full disk, "Removals and renames work, and their space
returns" (docs/guarantees.md), and another program's files only release the ballast (journal/specifications/storage.md).

Trigger: another program takes the free blocks of each member's disk for 4 s. The servers are then killed, that program
takes the free blocks once more, and the servers are restarted as systemd does. With --control, the disks have ext4.
With --store, the configuration servers have those disks. With --damaged-index, one server must also replace its index.
"""
# Properties: seconds=40 needs=loop variant=store,damaged-index
import glob
import os
import sys
import time

from harness import IS_CONTROL, MIB, Cluster, fill_disk, log, make_content, publish_files, run_test, wait_until

NAMES = ("c1", "c2", "c3") if "--store" in sys.argv else ("s1", "s2", "s3")
DISK_MIB, RESTART_COUNT = 512, 15
PATHS = [f"/file{index}" for index in range(90)]


def check_restart():
    cluster = Cluster("20s", capacity=None)
    for name in NAMES:
        cluster.create_disk(name, DISK_MIB, file_system="ext4" if IS_CONTROL else "xfs")
    cluster.create_volume(3)
    client = cluster.connect_client()
    publish_files(client, PATHS, MIB)
    descriptors = [os.open(disk + "/other", os.O_WRONLY | os.O_CREAT) for disk in cluster.disks.values()]
    for index in range(400):
        if index == 399:
            cluster.stop_nodes(*NAMES)
            if "--damaged-index" in sys.argv:
                os.remove(*glob.glob(cluster["s3"].data_directory + "/index-*/CURRENT"))
        for descriptor in descriptors:
            fill_disk(descriptor)
        time.sleep(0.01)
    for name in NAMES:
        cluster[name].start()
    for _ in range(RESTART_COUNT):
        time.sleep(1)
        cluster.restart_exited_nodes()
    time.sleep(3)
    log("emergency ballast:", [os.path.getsize(cluster[name].data_directory + "/emergency-ballast") for name in NAMES])
    if exited_names := [name for name in NAMES if not cluster[name].is_running()]:
        message = cluster[exited_names[0]].read_log().splitlines()[-1]
        return f"{len(exited_names)} of 3 servers still exit after {RESTART_COUNT} restarts: {message}"
    if "--damaged-index" in sys.argv and "starting with an empty state" not in cluster["s3"].read_log():
        return "s3 has not replaced its index"
    if "--store" in sys.argv and not wait_until(lambda: len(cluster.list_live_servers()) == 3, 40):
        return "the store does not answer after the restart"
    if client.read_file(PATHS[0]) != make_content(PATHS[0], MIB):
        return "a read failed after the restart"
    for path in PATHS:
        if result := client.truncate(path, 0):
            return f"shoal_truncate returned {result}"
    return not wait_until(lambda: client.publish_file("/new", bytes(MIB)) == 0, 40) and "no space was freed"


run_test(check_restart)
