"""Many clients read files with old access times at once.

The set must log one update for each file, not for each reader. With --control one client reads.
"""
# Properties: seconds=15
import concurrent.futures
import os
import re
import threading
import time
import urllib.request

from harness import IS_CONTROL, Cluster, run_test, wait_until, write_file

CLIENT_COUNT = 1 if IS_CONTROL else 64
FILE_COUNT = 20
# The leader also logs maintenance commands and the marks of read leases.
MAX_ENTRY_COUNT = 10 * FILE_COUNT


def get_commit_index(node):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://{node.settings['metrics_address']}/metrics", timeout=30).read().decode()
    return int(re.search(r"^shoal_replica_commit_index\S* (\d+)", text, re.MULTILINE)[1])


def check_log():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    node = cluster["s1"]
    node.stop()
    node.settings["metrics_address"] = "127.0.0.1:9100"
    node.start()
    cluster.wait_until_healthy()
    root = cluster.mount_volume()
    names = [f"/file{index}" for index in range(FILE_COUNT)]
    for name in names:
        write_file(root + name, b"content")
        os.utime(root + name, (0, 0))
    clients = [cluster.connect_client() for _ in range(CLIENT_COUNT)]
    barrier = threading.Barrier(CLIENT_COUNT)

    def read_files(client):
        for name in names:
            barrier.wait()
            assert client.read_file(name, 16) == b"content"
        client.disconnect()

    initial_index = get_commit_index(node)
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
        list(pool.map(read_files, clients))
    if not wait_until(lambda: all(os.stat(root + name).st_atime > time.time() - 3600 for name in names), 30):
        return "the reads did not advance every access time"
    entry_count = get_commit_index(node) - initial_index
    print(f"{entry_count=}")
    return entry_count > MAX_ENTRY_COUNT and f"{CLIENT_COUNT} readers of {FILE_COUNT} files logged {entry_count=}"


run_test(check_log)
