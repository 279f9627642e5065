"""While requests wait in a leader's queue, the status says so, and live clients keep their locks.

Promises: only a dead or cut-off client loses its locks (docs/guarantees.md), and the status of an overloaded set is
`degraded` (docs/administration.md).

Trigger: 40 library sessions hold a lock each. Each publishes a file, and these fill a rate-limited queue for longer
than a lock lasts without a renewal. With --control, there is no burst.
"""
# Properties: seconds=90
import concurrent.futures
import ctypes
import fcntl
import os

from harness import IS_CONTROL, Cluster, log, require, run_command, run_test, wait_until
from harness.queues import create_queues, set_queue_rates

SESSION_COUNT = 40
BURST_FILE_SIZE = 12000
BURST_SECONDS = 22
MAX_STATUS_COUNT = 150  # One a second.


def check_promise():
    run_command(*"ip route replace local 127.0.0.1 dev lo table local rto_min 60s".split())
    cluster = Cluster("5m")
    cluster.create_volume(3)
    create_queues(cluster.list_nodes("server"))
    clients = [cluster.connect_client() for _ in range(SESSION_COUNT)]
    library = clients[0].library
    files = [client.open_file(f"/lock-{index}", os.O_RDWR | os.O_CREAT) for index, client in enumerate(clients)]
    require(all(library.lock_file(file, fcntl.F_WRLCK, 0) == 0 for file in files), "a free lock was refused")
    set_queue_rates(SESSION_COUNT * BURST_FILE_SIZE / BURST_SECONDS)

    reports = []
    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
        calls = [
            executor.submit(client.publish_file, f"/output-{index}", bytes(1 if IS_CONTROL else BURST_FILE_SIZE))
            for index, client in enumerate(clients)
        ]
        while concurrent.futures.wait(calls, timeout=1).not_done and len(reports) < MAX_STATUS_COUNT:
            status = cluster.run_admin("status", "--check")
            reports.append(status.returncode != 0 and "is overloaded" in status.stdout)
        set_queue_rates(1e9)
    log(f"{sum(reports)} of {len(reports)} statuses reported the overload")

    lost_count = sum(library.pread(file, ctypes.create_string_buffer(1), 1, 0) < 0 for file in files)
    is_healthy = wait_until(lambda: cluster.run_admin("status", "--check").returncode == 0, 30)
    return [
        problem
        for is_present, problem in (
            (any(call.result() < 0 for call in calls), "a publish failed"),
            (len(reports) == MAX_STATUS_COUNT, f"the burst did not end within {MAX_STATUS_COUNT} s"),
            (lost_count > 0, f"{lost_count} live clients lost their locks"),
            (not IS_CONTROL and not any(reports), "the status did not report the overload"),
            (not is_healthy, "the status is not healthy after the overload"),
        )
        if is_present
    ]


run_test(check_promise)
