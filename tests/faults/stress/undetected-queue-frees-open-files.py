"""Live clients keep their open unlinked files and locks behind a queue from which the leader receives no request.

Promise: R6: a burst only delays. Only a dead or cut-off client loses its locks or open files (docs/guarantees.md).

Trigger: 20 library sessions fill one rate-limited, lossless queue before the three servers for 55 s, and the leader is
killed at once. Its successor only accepts connections, whose handshakes wait behind the writes to its predecessor.
With --connects, the connects wait too, so the clients are cut off and their locks may expire. With --datagrams, other
traffic fills the queue, the leader stays, new sessions keep trying to connect, and one bypasses the queue.
With --control, the queue drains in 2 s.
"""
# Properties: seconds=75 variant=connects,datagrams
import concurrent.futures
import ctypes
import fcntl
import multiprocessing
import os
import signal
import socket
import sys
import time

from harness import IS_CONTROL, MIB, Cluster, log, require, run_command, run_test
from harness.queues import create_shared_queue, set_queue_rates

SESSION_COUNT, CALL_COUNT, WRITE_SIZE = 20, 120, 2000
BURST_SECONDS, CONNECT_ROUND_COUNT = 55, 3
MAY_EXPIRE_LOCKS = "--connects" in sys.argv


def send_datagrams():
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", 0))
        rule = f"add rule inet queues output udp dport {receiver.getsockname()[1]} meta priority set 1:1\n"
        run_command("nft", "-f", "-", input=rule)
        for _ in range(CALL_COUNT):
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                sender.sendto(bytes(WRITE_SIZE), receiver.getsockname())


def publish_beside_queue(cluster):
    os.setgid(cluster.list_nodes("server")[0].port)  # The queue's rule exempts the servers' groups.
    client = cluster.connect_client(raises_errors=True)
    while True:
        client.publish_file("/timely")
        time.sleep(2)


def check_promise():
    run_command(*"ip route replace local 127.0.0.1 dev lo table local rto_min 100s".split())
    cluster = Cluster("5m")
    cluster.create_volume(3)
    create_shared_queue(cluster.list_nodes("server"), includes_empty_packets="--connects" in sys.argv)
    timely_client = multiprocessing.Process(target=publish_beside_queue, args=(cluster,), daemon=True)
    if "--datagrams" in sys.argv:
        timely_client.start()
    clients = [cluster.connect_client() for _ in range(SESSION_COUNT)]
    library, locked_files, unlinked_files = clients[0].library, [], []
    for index, client in enumerate(clients):
        locked_files.append(client.open_file(f"/lock-{index}", os.O_RDWR | os.O_CREAT))
        require(library.lock_file(locked_files[-1], fcntl.F_WRLCK, 0) == 0, "a free lock was refused")
        client.publish_file(f"/scratch-{index}", bytes(2 * MIB if index % 2 else 7))
        unlinked_files.append(client.open_file(f"/scratch-{index}", os.O_RDWR))
        require(client.unlink(f"/scratch-{index}") == 0, "shoal_unlink failed")
    burst_files = [] if "--datagrams" in sys.argv else [
        clients[index % SESSION_COUNT].open_file(f"/file-{index}", os.O_WRONLY | os.O_CREAT)
        for index in range(CALL_COUNT)
    ]
    leader = cluster[cluster.get_leader()]
    set_queue_rates(CALL_COUNT * WRITE_SIZE / (2 if IS_CONTROL else BURST_SECONDS))
    with concurrent.futures.ThreadPoolExecutor(CALL_COUNT) as executor:
        calls = [executor.submit(library.write_range, file, bytes(WRITE_SIZE), 0) for file in burst_files]
        if calls:
            concurrent.futures.wait(calls, 0.5)
            leader.stop(signal.SIGKILL)
        else:
            send_datagrams()
        for _ in range(CONNECT_ROUND_COUNT):
            for _ in range(0 if calls else SESSION_COUNT):
                executor.submit(cluster.connect_client)
            time.sleep(BURST_SECONDS / CONNECT_ROUND_COUNT)
        set_queue_rates(1e9)
    require(all(call.result() == WRITE_SIZE for call in calls), "a write of the burst failed")
    require(timely_client.exitcode is None, "the client beside the queue has failed")

    def count_failed_reads(files):
        return sum(library.pread(file, ctypes.create_string_buffer(7), 7, 0) < 0 for file in files)

    time.sleep(4)
    lost_file_count, lost_lock_count = count_failed_reads(unlinked_files), count_failed_reads(locked_files)
    log(outcome := f"{lost_file_count=} {lost_lock_count=}")
    return (lost_file_count > 0 or (lost_lock_count > 0 and not MAY_EXPIRE_LOCKS)) and outcome


run_test(check_promise)
