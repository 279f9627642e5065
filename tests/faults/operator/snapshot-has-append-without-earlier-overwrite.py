"""A snapshot of a file whose writer is alive has a prefix of its writes (docs/snapshots.md).

Each writer stores the number of a record in the file's header, and then appends that record. With --control, the mount
has the option write_through.
"""
# Properties: seconds=40
import multiprocessing
import os
import time

from harness import IS_CONTROL, Cluster, log, read_file, run_test

RECORD_SIZE, FILE_COUNT = 4096, 3


def write_records(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for number in range(1, 10000):
        os.pwrite(descriptor, b"%*d" % (RECORD_SIZE, number), 0)
        os.pwrite(descriptor, b"x" * RECORD_SIZE, number * RECORD_SIZE)
        time.sleep(0.005)


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/project")
    root, violations = cluster.mount_volume(options="write_through" if IS_CONTROL else None) + "/project", []
    writers = [multiprocessing.Process(target=write_records, args=[f"{root}/{index}"]) for index in range(FILE_COUNT)]
    for writer in writers:
        writer.start()
    time.sleep(2)
    cluster.run_checked("snapshot", "create", "/project", "alive")
    for writer in writers:
        writer.kill()
    snapshot_root = cluster.mount_volume(options="project=/project,snapshot=alive")
    for name in os.listdir(snapshot_root):
        content = read_file(f"{snapshot_root}/{name}")
        number, record_count = int(content[:RECORD_SIZE]), len(content) // RECORD_SIZE - 1
        log(message := f"file {name} has {record_count} records, and its header has the number {number}")
        if number - record_count not in (0, 1):
            violations.append(message)
    return violations


run_test(check_promise)
