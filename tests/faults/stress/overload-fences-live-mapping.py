"""A live mount keeps its mapped stores while other clients' burst delays its renewals.

Promise: R6: a burst only delays. Only a "dead or cut-off client" loses unsynced stores (docs/guarantees.md; F5, F6).

Trigger: the burst of stress/overload-is-reported-and-keeps-locks: 40 library sessions fill a rate-limited, lossless
queue for 22 s. Just before, two mounts store to different pages of 8 mapped files. Just after the burst
has been sent, one loads the other's pages. Both mounts have default options.
With --control, the queue is 11 times as fast.
"""
# Properties: seconds=110
import concurrent.futures
import mmap
import os
import time

from harness import IS_CONTROL, MIB, Cluster, get_call_result, log, read_file, require, run_command, run_test
from harness import write_file
from harness.queues import create_queues, set_queue_rates

SESSION_COUNT, BURST_FILE_SIZE, FILE_COUNT = 40, 2000, 8
CALL_COUNT = 240
BURST_SECONDS = 2 if IS_CONTROL else 22


def check_promise():
    run_command(*"ip route replace local 127.0.0.1 dev lo table local rto_min 60s".split())
    cluster = Cluster("5m")
    cluster.create_volume(3)
    create_queues(cluster.list_nodes("server"))
    holder_path, reader_path = cluster.mount_volume(), cluster.mount_volume()
    clients = [cluster.connect_client() for _ in range(SESSION_COUNT)]
    require(not any(client.publish_file(f"/first-{index}") for index, client in enumerate(clients)), "no publish")
    descriptors, reader_descriptors, mappings, reader_mappings = [], [], [], []
    for index in range(FILE_COUNT):
        write_file(f"{holder_path}/table-{index}", b"old".ljust(2 * MIB))
        descriptors.append(os.open(f"{holder_path}/table-{index}", os.O_RDWR))
        reader_descriptors.append(os.open(f"{reader_path}/table-{index}", os.O_RDWR))
        reader_mappings.append(mmap.mmap(reader_descriptors[-1], 2 * MIB))
        reader_mappings[-1][-1:] = b"x"
        mappings.append(mmap.mmap(descriptors[-1], 3))
        mappings[-1][:] = b"old"
        time.sleep(1 / FILE_COUNT)  # Spreads the renewals over their period.
    for mapping in mappings:
        mapping[:] = b"old"
    copy_descriptors = [os.memfd_create("copy") for _ in range(FILE_COUNT)]
    set_queue_rates(CALL_COUNT * BURST_FILE_SIZE / BURST_SECONDS)
    content = bytes(BURST_FILE_SIZE)
    with concurrent.futures.ThreadPoolExecutor(CALL_COUNT + FILE_COUNT) as executor:
        calls = [executor.submit(clients[index % SESSION_COUNT].publish_file, f"/output-{index}", content)
                 for index in range(CALL_COUNT)]
        time.sleep(0.05)
        for mapping in mappings:
            mapping[:] = b"new"
        # A page fault in a system call gives EFAULT instead of SIGBUS.
        reads = [executor.submit(os.write, descriptor, memoryview(mapping)[:3])
                 for descriptor, mapping in zip(copy_descriptors, reader_mappings)]
        concurrent.futures.wait(reads, BURST_SECONDS + 5)
        set_queue_rates(1e9)
    require(not any(call.result() for call in calls), "shoal_publish failed")
    sync_results = [get_call_result(os.fsync, descriptor) for descriptor in descriptors]
    contents = [read_file(f"{reader_path}/table-{index}")[:3] for index in range(FILE_COUNT)]
    lost_count, fault_count = contents.count(b"old"), sum(read.exception() is not None for read in reads)
    log("elections:", sum(cluster[name].read_log().count("elected") for name in cluster.server_names))
    log(outcome := f"{lost_count} files lost stores, {fault_count} loads failed, and fsync gives {set(sync_results)}")
    return lost_count + fault_count > 0 and outcome


run_test(check_promise)
