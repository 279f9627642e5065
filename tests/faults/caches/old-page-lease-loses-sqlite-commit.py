"""SQLite in WAL mode loses a committed transaction if the killed mount's page lease is older than its locks.

A process forks a worker and exits. The idle worker keeps the WAL index open, but has no lock. A second connection on
that mount commits, the mount is killed, and another host opens the database. With --evicted, the killed mount is
evicted while that host waits for its pages. With --control, there is no worker.
"""

import json
import sys
import threading

# Properties: seconds=25 timeout=170 variant=evicted
from harness import IS_CONTROL, LocalCluster, require, run_command, run_test
from harness.sqlite_connection import check_rows, insert_value, open_connection, run_statement


def check_promise():
    cluster = LocalCluster(3)
    faulty, healthy = cluster.add_mount(), cluster.mount_volume()
    parent = open_connection(faulty.path)
    run_statement(parent, "create table records(value)")
    require(insert_value(parent, 1), "the insert of value=1 failed")
    if not IS_CONTROL:
        run_statement(parent, "-- fork")
    parent.terminate()
    parent.wait()
    writer = open_connection(faulty.path)
    require(insert_value(writer, 2), "the insert of value=2 failed")
    clients = json.loads(cluster.run_checked("clients", "--json").stdout)["clients"]
    client_id = next(client["id"] for client in clients if client["lock_count"])
    run_command("sync", "-f", faulty.path)  # The kernel's periodic writeback has the same effect.
    require(insert_value(writer, 3), "the insert of value=3 failed")
    if "--evicted" in sys.argv:
        # The new connection joins the lock after it has polled the holder for 5 s.
        threading.Timer(6, cluster.run_checked, ("clients", "evict", client_id)).start()
    faulty.process.kill()
    return check_rows(open_connection(healthy), healthy)


run_test(check_promise)
