"""fsync succeeds for an evicted lock holder, although another client has taken its lock and replaced its data.

With --control, nobody is evicted, and the other client gets no lock.
"""

import fcntl
import json
import os

# Properties: seconds=15 timeout=170
from harness import IS_CONTROL, LocalCluster, get_call_result, run_test


def check_promise():
    cluster = LocalCluster(3)
    mount, client = cluster.mount_volume(), cluster.connect_client(raises_errors=True)
    descriptor = os.open(mount + "/mount", os.O_WRONLY | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b"old")
    file = client.open_file("/library", os.O_WRONLY | os.O_CREAT)
    client.library.lock_file(file, fcntl.F_WRLCK, 0)
    client.library.write_range(file, b"old", 0)
    if not IS_CONTROL:
        for item in json.loads(cluster.run_checked("clients", "--json").stdout)["clients"]:
            cluster.run_checked("clients", "evict", item["id"])
    other = cluster.mount_volume()
    violations = []
    for name, sync_file, handle in (("mount", os.fsync, descriptor), ("library", client.library.fsync, file)):
        successor = os.open(f"{other}/{name}", os.O_WRONLY)
        if get_call_result(fcntl.flock, successor, fcntl.LOCK_EX | fcntl.LOCK_NB) != "success":
            continue
        os.write(successor, b"new")
        if get_call_result(sync_file, handle) == "success":
            violations.append(f"{name}: the evicted holder's fsync succeeded while another client held the lock")
    return violations


run_test(check_promise)
