"""One monitoring command keeps a leader that no client can reach from handing over, so live clients lose their locks.

Promise: a leader that is `unreachable` for its clients "hands over" (docs/administration.md). F9.

Trigger: stress/queue-keeps-unreachable-leader, while an administrator's host, whose link still works, runs
`shoal counters` twice a second. With --control, it does not.
"""
# Properties: seconds=60
import ctypes
import fcntl
import os
import subprocess
import time

from harness import IS_CONTROL, SHOAL, Cluster, log, require, run_test, set_drop_rules, start_thread, wait_until
from harness.queues import create_queues, set_queue_rates

SESSION_COUNT = 8
MAX_STALL_SECONDS = 10
ADMIN_GROUP_ID = 2001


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

    def run_monitoring():
        environment = dict(os.environ, SHOAL_ADMIN_CONFIG=cluster.admin_config)
        for _ in range(0 if IS_CONTROL else 120):
            subprocess.run([SHOAL, "counters"], env=environment, group=ADMIN_GROUP_ID, capture_output=True)
            time.sleep(0.5)

    set_queue_rates(8000)
    time.sleep(2)
    start_thread(run_monitoring)
    set_drop_rules(f"tcp dport {leader.port} meta skgid 0")
    set_queue_rates(1e9)
    start_time = time.monotonic()
    wait_until(lambda: min(reply_times) > start_time + 0.5, 60)
    stall_seconds = time.monotonic() - start_time
    lost_count = sum(library.pread(file, ctypes.create_string_buffer(1), 1, 0) < 0 for file in files)
    log(outcome := f"calls stalled for {stall_seconds:.1f} s, and {lost_count} live clients lost their locks")
    return (stall_seconds > MAX_STALL_SECONDS or lost_count > 0) and outcome


run_test(check_promise)
