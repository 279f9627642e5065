"""Live clients keep their locks if an overloaded leader fails or hands over.

Promises: F9: locks survive a failover. Only a dead or cut-off client loses its locks (docs/guarantees.md).

Trigger: the burst of stress/overload-is-reported-and-keeps-locks, and the leader is restarted 5 s into it. With
--control, a follower is restarted.
"""
# Properties: seconds=70
import concurrent.futures
import ctypes
import fcntl
import os
import time

from harness import IS_CONTROL, Cluster, log, require, run_command, run_test
from harness.queues import create_queues, set_queue_rates

SESSION_COUNT = 40
BURST_FILE_SIZE = 12000
BURST_SECONDS = 22


def check_promise():
    run_command(*"ip route replace local 127.0.0.1 dev lo table local rto_min 60s".split())
    cluster = Cluster("5m")
    cluster.create_volume(3)
    create_queues(cluster.list_nodes("server"))
    clients = [cluster.connect_client() for _ in range(SESSION_COUNT)]
    library = clients[0].library
    files = [client.open_file(f"/lock-{index}", os.O_RDWR | os.O_CREAT) for index, client in enumerate(clients)]
    require(all(library.lock_file(file, fcntl.F_WRLCK, 0) == 0 for file in files), "a free lock was refused")
    leader = cluster.get_leader()
    node = cluster[min(set(cluster.server_names) - {leader}) if IS_CONTROL else leader]
    set_queue_rates(SESSION_COUNT * BURST_FILE_SIZE / BURST_SECONDS)
    content = bytes(BURST_FILE_SIZE)
    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
        calls = [executor.submit(item.publish_file, f"/output-{index}", content) for index, item in enumerate(clients)]
        time.sleep(5)
        node.stop()
        node.start()
        time.sleep(BURST_SECONDS)
        set_queue_rates(1e9)
    require(not any(call.result() for call in calls), "shoal_publish failed")
    lost_count = sum(library.pread(file, ctypes.create_string_buffer(1), 1, 0) < 0 for file in files)
    handover_count = sum(cluster[name].read_log().count("leader is slow") for name in cluster.server_names)
    log(outcome := f"{lost_count} live clients lost their locks; {handover_count=}")
    return lost_count > 0 and outcome


run_test(check_promise)
