"""An overload frees no large open unlinked file of a live client.

Promise: R6: a burst only delays. F4: an open unlinked file "stays usable as long as its client is never out of contact
for 20 s" (docs/guarantees.md).

Trigger: 40 library sessions fill one rate-limited, lossless queue before the three servers for 56 s with small writes.
Each session has an open unlinked file of 2 MiB. With --small, it has 7 bytes.
With --control, the queue drains in 2 s.
"""
# Properties: seconds=100 variant=small
import concurrent.futures
import ctypes
import errno
import os
import sys
import time

from harness import IS_CONTROL, MIB, Cluster, log, require, run_command, run_test
from harness.queues import create_shared_queue, set_queue_rates

SESSION_COUNT, CALL_COUNT, WRITE_SIZE = 40, 240, 2000
BURST_SECONDS = 56
UNLINKED_FILE_SIZE = 7 if "--small" in sys.argv else 2 * MIB


def check_promise():
    run_command(*"ip route replace local 127.0.0.1 dev lo table local rto_min 100s".split())
    cluster = Cluster("5m")
    cluster.create_volume(3)
    create_shared_queue(cluster.list_nodes("server"))
    clients = [cluster.connect_client() for _ in range(SESSION_COUNT)]
    library, unlinked_files = clients[0].library, []
    for index, client in enumerate(clients):
        require(client.publish_file(f"/scratch-{index}", bytes(UNLINKED_FILE_SIZE)) == 0, "shoal_publish failed")
        unlinked_files.append(client.open_file(f"/scratch-{index}", os.O_RDWR))
        require(client.unlink(f"/scratch-{index}") == 0, "shoal_unlink failed")
    burst_files = [clients[index % SESSION_COUNT].open_file(f"/file-{index}", os.O_WRONLY | os.O_CREAT)
                   for index in range(CALL_COUNT)]
    time.sleep(5)
    set_queue_rates(CALL_COUNT * WRITE_SIZE / (2 if IS_CONTROL else BURST_SECONDS))
    with concurrent.futures.ThreadPoolExecutor(CALL_COUNT) as executor:
        calls = [executor.submit(library.write_range, file, bytes(WRITE_SIZE), 0) for file in burst_files]
        time.sleep(BURST_SECONDS)
        log(f"{sum(call.done() for call in calls)} writes have returned")
        set_queue_rates(1e9)
    require(all(call.result() == WRITE_SIZE for call in calls), "a write of the burst failed")
    time.sleep(4)
    log("elections:", sum(cluster[name].read_log().count("elected") for name in cluster.server_names))
    results = [library.pread(file, ctypes.create_string_buffer(7), 7, 0) for file in unlinked_files]
    errors = [errno.errorcode[-result] for result in results if result < 0]
    log(outcome := f"reads of {len(errors)} open unlinked files give {set(errors)}")
    return bool(errors) and outcome


run_test(check_promise)
