"""Two concurrent truncations of one sparse file to different sizes take a bounded number of commits.

Promises: a call times out only if a failover or migration outlasts `request_timeout` (D3), and the volume acts like
one disk (B12). The volume is healthy throughout.

Trigger: the file has 12,000 data ranges, and two clients truncate it at once, to sizes that keep 10,000 and 1,500.
With --control, the second truncation starts after the first has returned.
"""
# Properties: seconds=30
import concurrent.futures
import os
import re
import threading
import urllib.request

from harness import IS_CONTROL, Cluster, log, require, run_test

RANGE_COUNT = 12000
KEPT_RANGE_COUNTS = 10000, 1500
STRIDE = 8192
ROUND_COUNT = 2
# A commit counts 1,024 ranges. The leader also logs maintenance commands.
MAX_ENTRY_COUNT = 200


def get_commit_index(node):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://{node.settings['metrics_address']}/metrics", timeout=30).read().decode()
    return int(re.search(r"^shoal_replica_commit_index\S* (\d+)", text, re.MULTILINE)[1])


def truncate_concurrently(clients, path):
    thread_count = 1 if IS_CONTROL else len(clients)
    barrier = threading.Barrier(thread_count)

    def truncate_file(client, kept_count):
        file = client.open_file(path, os.O_RDWR)
        barrier.wait()
        client.library.ftruncate(file, kept_count * STRIDE)

    with concurrent.futures.ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(truncate_file, clients, KEPT_RANGE_COUNTS))


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    # A follower's commit index lags, so the test takes the greatest.
    nodes = [cluster[name] for name in cluster.list_members(1)]
    for port, node in enumerate(nodes, 9100):
        node.stop()
        node.settings["metrics_address"] = f"127.0.0.1:{port}"
        node.start()
    require(cluster.wait_until_healthy(), "the volume is not healthy")
    writer, *clients = (cluster.connect_client(raises_errors=True) for _ in range(3))
    root = cluster.mount_volume()
    for round_index in range(ROUND_COUNT):
        path = f"/sparse{round_index}"
        file = writer.open_file(path, os.O_RDWR | os.O_CREAT)
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda index: writer.library.write_range(file, b"x", index * STRIDE), range(RANGE_COUNT)))
        writer.library.close(file)
        require(cluster.wait_until_healthy(), "the volume is not healthy")
        initial_index = max(map(get_commit_index, nodes))
        truncate_concurrently(clients, path)
        entry_count = max(map(get_commit_index, nodes)) - initial_index
        log(f"{round_index=} {entry_count=}")
        if not 0 < entry_count <= MAX_ENTRY_COUNT:
            return f"two truncations took {entry_count=} log entries"
        if (stored_bytes := os.stat(root + path).st_blocks * 512) != min(KEPT_RANGE_COUNTS) * 4096:
            return f"the truncated file has {stored_bytes=}"
    return None


run_test(check_promise)
