"""On a full set, a file of 30 MiB is truncated and then unlinked while one follower's disk hangs for 25 s.
The following writes must wait for that follower. With --control, the file is only unlinked.
With --failover, it is only unlinked, and the leader restarts before the writes.
"""
# Properties: seconds=35 needs=loop variant=failover
import os
import signal
import sys
import threading
import time

from harness import IS_CONTROL, MIB, Cluster, log, require, run_command, run_test
from harness.full_set import fill_set


def check_promise():
    cluster = Cluster("90s", capacity="64MiB")
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(f"outer-{name}", 384)
        cluster.create_disk(name, 256, parent=cluster.disks[f"outer-{name}"])
    cluster.create_volume(3)
    client = cluster.connect_client()
    file = client.open_file("/output", os.O_RDWR | os.O_CREAT)
    require(client.library.write_range(file, os.urandom(30 * MIB), 0) == 30 * MIB, "shoal_pwrite failed")
    require(client.library.close(file) == 0, "shoal_close failed")
    fill_set(client)
    leader = cluster.get_leader()
    disk = cluster.disks["outer-" + min(set(cluster.server_names) - {leader})]
    run_command("fsfreeze", "-f", disk)
    (thaw := threading.Timer(25, run_command, ("fsfreeze", "-u", disk))).start()
    if not IS_CONTROL and "--failover" not in sys.argv:
        require(client.truncate("/output", 0) == 0, "shoal_truncate failed")
    require(client.unlink("/output") == 0, "shoal_unlink failed")
    time.sleep(11)
    if "--failover" in sys.argv:
        cluster[leader].stop(signal.SIGTERM)
        cluster[leader].start()
    start_time = time.monotonic()
    results = [client.publish_file(f"/new{index}", os.urandom(MIB)) for index in range(10)]
    log(outcome := f"shoal_publish returned {results} after {time.monotonic() - start_time:.1f} s")
    thaw.join()
    return any(results) and outcome


run_test(check_promise)
