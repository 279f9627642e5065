"""A mount calls stat on directories, and another client then lists them. The mount must see the new access times.

By default there are 400 directories. With --failover there are 20, and the leader of set 2 stops after the listings,
which shows the bug only if set 1 is the mount's proxy. With --control there are 20, and no fault.
"""
# Properties: seconds=40 variant=failover
import os
import signal
import sys
import time

from harness import IS_CONTROL, Cluster, log, run_test, wait_until

HAS_FAILOVER = "--failover" in sys.argv
NAMES = [f"/directory{index}" for index in range(20 if IS_CONTROL or HAS_FAILOVER else 400)]


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    root, writer_root = cluster.mount_volume(), cluster.mount_volume()
    for name in NAMES:
        os.mkdir(writer_root + name)
        os.utime(writer_root + name, (0, 0))

    def list_old_names():
        return [name for name in NAMES if os.stat(root + name).st_atime == 0]

    for _ in range(4):
        time.sleep(1.2)
        assert list_old_names() == NAMES
    leader = cluster[cluster.get_leader(2)]
    client = cluster.connect_client(raises_errors=True)
    for name in NAMES:
        client.list_directory(name)
    time.sleep(0.2)
    if HAS_FAILOVER:
        leader.stop(signal.SIGTERM)
    time.sleep(5)
    wait_until(lambda: not list_old_names(), 25, 1)
    old_names = list_old_names()
    new_root = cluster.mount_volume()
    log("old on a new mount:", sum(os.stat(new_root + name).st_atime == 0 for name in NAMES))
    return old_names and f"{len(old_names)} of {len(NAMES)} directories have their old access time 30 s after a listing"


run_test(check_promise)
