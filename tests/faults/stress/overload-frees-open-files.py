"""An overload frees no open unlinked file and expires no lock of a live client.

Promise: R6: a burst only delays. F4: an open unlinked file "stays usable as long as its client is never out of contact
for 20 s" (docs/guarantees.md).

Trigger: as in stress/overload-is-reported-and-keeps-locks, 40 library sessions publish one file each, and these fill a
rate-limited, lossless queue for 48 s. Each session also has an open unlinked file. With --control, there is no burst.
"""
# Properties: seconds=90
import concurrent.futures
import ctypes
import errno
import fcntl
import os
import time

from harness import IS_CONTROL, Cluster, log, require, run_command, run_test
from harness.queues import create_queues, set_queue_rates

SESSION_COUNT = 40
BURST_FILE_SIZE = 30000
BURST_SECONDS = 48


def check_promise():
    run_command(*"ip route replace local 127.0.0.1 dev lo table local rto_min 60s".split())
    cluster = Cluster("5m")
    cluster.create_volume(3)
    create_queues(cluster.list_nodes("server"))
    clients = [cluster.connect_client() for _ in range(SESSION_COUNT)]
    library, locked_files, unlinked_files = clients[0].library, [], []
    for index, client in enumerate(clients):
        locked_files.append(client.open_file(f"/lock-{index}", os.O_RDWR | os.O_CREAT))
        require(library.lock_file(locked_files[-1], fcntl.F_WRLCK, 0) == 0, "a free lock was refused")
        client.publish_file(f"/scratch-{index}", b"content")
        unlinked_files.append(client.open_file(f"/scratch-{index}", os.O_RDWR))
        require(client.unlink(f"/scratch-{index}") == 0, "shoal_unlink failed")
    time.sleep(5)
    set_queue_rates(SESSION_COUNT * BURST_FILE_SIZE / BURST_SECONDS)
    start_time, content = time.monotonic(), bytes(1 if IS_CONTROL else BURST_FILE_SIZE)
    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
        calls = [executor.submit(item.publish_file, f"/output-{index}", content) for index, item in enumerate(clients)]
        time.sleep(BURST_SECONDS)
        set_queue_rates(1e9)
    require(not any(call.result() for call in calls), "shoal_publish failed")
    log(f"the burst ended after {time.monotonic() - start_time:.0f} s")
    time.sleep(4)

    def list_errors(files):
        results = [library.pread(file, ctypes.create_string_buffer(7), 7, 0) for file in files]
        return [errno.errorcode[-result] for result in results if result < 0]

    errors, lost_lock_count = list_errors(unlinked_files), len(list_errors(locked_files))
    log(outcome := f"reads of {len(errors)} open unlinked files give {set(errors)}; {lost_lock_count=}")
    return bool(errors or lost_lock_count) and outcome


run_test(check_promise)
