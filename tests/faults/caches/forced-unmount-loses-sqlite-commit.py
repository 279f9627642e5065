"""SQLite in WAL mode loses committed transactions after `umount -f` on one of two hosts that use the database.

Both connections are idle. With --fenced, the mount is paused and fenced first, and resumes after the unmount.
With --control, the mount gets SIGTERM instead.
"""

import signal
import sys

# Properties: seconds=25 timeout=170 variant=fenced
from harness import IS_CONTROL, LocalCluster, read_file, require, run_command, run_test
from harness.sqlite_connection import check_rows, insert_value, open_connection, run_statement


def check_promise():
    cluster = LocalCluster(3)
    faulty, healthy = cluster.add_mount(), cluster.mount_volume()
    survivor = open_connection(healthy)
    run_statement(survivor, "create table records(value)")
    require(insert_value(survivor, 1), "the insert of value=1 failed")
    writer = open_connection(faulty.path)
    require(insert_value(writer, 2) and insert_value(writer, 3), "the insert of value=2 or value=3 failed")
    if IS_CONTROL:
        faulty.process.terminate()
    else:
        if "--fenced" in sys.argv:
            faulty.process.send_signal(signal.SIGSTOP)
            read_file(cluster.mount_volume() + "/database-shm")
        # It aborts the connection, and then gives EBUSY.
        run_command("umount", "-f", "--no-canonicalize", faulty.path, check=False)
        faulty.process.send_signal(signal.SIGCONT)
    faulty.process.wait(60)
    return check_rows(survivor, healthy)


run_test(check_promise)
