"""A client with a round trip of 600 ms waits for a lock that two other clients take in turn. With --control the round
trip is 40 ms.
"""
import fcntl
import os
import subprocess
import sys
import threading
import time

# Properties: seconds=40 timeout=170 needs=tun
from harness import IS_CONTROL, BridgedCluster, Client, log, run_test

if "--waiter" in sys.argv:
    waiter = Client(sys.argv[-1], raises_errors=True)
    file, start = waiter.open_file("/file", os.O_RDWR), time.monotonic()
    waiter.library.lock_file(file, fcntl.F_WRLCK, -1)
    print(f"the lock took {time.monotonic() - start:.1f} s", flush=True)
    waiter.library.close(file)
    os._exit(0)


def check_promise():
    cluster = BridgedCluster(3)
    clients = [cluster.connect_client(raises_errors=True) for _ in range(2)]
    clients[0].publish_file("/file", b"")
    prefix, delay_ms = cluster.get_command_prefix("l0"), 20 if IS_CONTROL else 300
    cluster.add_delay("l0", delay_ms)
    waiter = subprocess.Popen(
        prefix + [sys.executable, __file__, "--waiter", cluster.client_config], stdout=subprocess.PIPE, text=True
    )
    deadline, grant_times = time.monotonic() + 30, []

    def take_locks(client):
        file = client.open_file("/file", os.O_RDWR)
        while waiter.poll() is None and time.monotonic() < deadline:
            client.library.lock_file(file, fcntl.F_WRLCK, -1)
            grant_times.append(time.monotonic())
            time.sleep(1)
            client.library.lock_file(file, fcntl.F_UNLCK, -1)

    threads = [threading.Thread(target=take_locks, args=(client,)) for client in clients]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    log(f"the other clients got {len(grant_times)} grants;", waiter.stdout.read().strip())
    assert waiter.wait() == 0, "the waiter failed"
    return len(grant_times) > 15


run_test(check_promise)
