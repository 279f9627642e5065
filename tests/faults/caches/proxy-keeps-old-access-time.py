"""A mount only calls stat on a file and a directory that proxies have leased, and another client then reads both.

The mount must see the new access times, or `find -atime` there selects the most popular files.
With --control neither is leased through a proxy.
"""
# Properties: seconds=20
import os
import time

from harness import IS_CONTROL, LocalCluster, require, run_test, wait_until, write_file

NAMES = ["/directory", "/directory/file"]
CLIENT_COUNT = 16


def check_access_times():
    cluster = LocalCluster(6)
    root = cluster.mount_volume()
    write_file(root + "/directory/file", b"content")
    for name in NAMES:
        os.utime(root + name, (0, 0))
    clients = [cluster.connect_client(raises_errors=True) for _ in range(CLIENT_COUNT)]
    for _ in range(0 if IS_CONTROL else 30):
        for name in NAMES:
            for client in clients:
                client.stat_path(name)
            require(os.stat(root + name).st_atime == 0, f"stat has advanced the access time of {name}")
        time.sleep(0.1)
    assert clients[0].list_directory("/directory") == (0, ["file"])
    assert clients[0].read_file("/directory/file") == b"content"

    def list_old_names():
        return [name for name in NAMES if os.stat(root + name).st_atime == 0]

    wait_until(lambda: not list_old_names(), 60)
    return [f"{name} has its old access time 60 s after a read" for name in list_old_names()]


run_test(check_access_times)
