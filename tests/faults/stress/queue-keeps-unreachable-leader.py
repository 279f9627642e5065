"""A leader whose link to the clients is congested and then fails hands over, and live clients keep their locks.

Promise: a leader that is `unreachable` for its clients "hands over" (docs/administration.md), after 750 ms
(journal/specifications/replication.md). Locks survive a failover.

Trigger: 8 sessions hold a lock each, and publish 20 files a second. For 2 s their requests are 0.15 to 1 s late. Then
the leader receives no client's packet. With --control, the link fails without the congestion.
"""
# Properties: seconds=60
import ctypes
import fcntl
import os
import time

from harness import IS_CONTROL, Cluster, log, require, run_test, set_drop_rules, start_thread, wait_until
from harness.queues import create_queues, set_queue_rates

SESSION_COUNT = 8
MAX_STALL_SECONDS = 10


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(3)
    create_queues(cluster.list_nodes("server"))
    clients = [cluster.connect_client() for _ in range(SESSION_COUNT)]
    library = clients[0].library
    files = [client.open_file(f"/lock-{index}", os.O_RDWR | os.O_CREAT) for index, client in enumerate(clients)]
    require(all(library.lock_file(file, fcntl.F_WRLCK, 0) == 0 for file in files), "a free lock was refused")
    reply_times = [0] * SESSION_COUNT

    def publish_repeatedly(index):
        for _ in range(3000):
            clients[index].publish_file(f"/output-{index}")
            reply_times[index] = time.monotonic()
            time.sleep(0.05)

    for index in range(SESSION_COUNT):
        start_thread(publish_repeatedly, index)
    time.sleep(3)
    leader = cluster[cluster.get_leader()]
    if not IS_CONTROL:
        set_queue_rates(8000)
        time.sleep(2)
    set_drop_rules(f"tcp dport {leader.port} meta skgid 0")
    set_queue_rates(1e9)
    start_time = time.monotonic()
    wait_until(lambda: min(reply_times) > start_time + 0.5, 60)
    stall_seconds = time.monotonic() - start_time
    lost_count = sum(library.pread(file, ctypes.create_string_buffer(1), 1, 0) < 0 for file in files)
    log(outcome := f"calls stalled for {stall_seconds:.1f} s, and {lost_count} live clients lost their locks")
    return (stall_seconds > MAX_STALL_SECONDS or lost_count > 0) and outcome


run_test(check_promise)
