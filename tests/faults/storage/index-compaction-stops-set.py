"""A set whose index fills its disks must give ENOSPC and go on accepting removals.

With --failover, the leader fails before the removals, so no unlinked file is freed within the request timeout.
"""
# Properties: seconds=170 needs=loop variant=failover
import collections
import errno
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, log, require, run_test

DISK_MIB, THREAD_COUNT, VALUE_SIZE, MAX_FILE_COUNT = 384, 32, 16000, 5000


def test_full_index():
    cluster = Cluster(request_timeout="5m", memory="64MiB", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, DISK_MIB)
    cluster.create_volume(3)
    client = cluster.connect_client("30s", raises_errors=True)
    paths = [[] for _ in range(THREAD_COUNT)]

    def create_files(thread_index):
        client.mkdir(f"/{thread_index}", 0o755)
        for index in range(MAX_FILE_COUNT):
            path, value = f"/{thread_index}/{index}", os.urandom(VALUE_SIZE)
            # The control run stores the same bytes as content, which is outside the index.
            client.publish_file(path, value if IS_CONTROL else b"x")
            paths[thread_index].append(path)
            if not IS_CONTROL:
                client.setxattr(path, "user.provenance", value, VALUE_SIZE, 0)

    def remove_files(thread_index):
        deadline = time.monotonic() + 20
        while paths[thread_index] and time.monotonic() < deadline:
            client.unlink(paths[thread_index].pop())

    def run_threads(function):
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            errors = [future.exception() for future in [pool.submit(function, index) for index in range(THREAD_COUNT)]]
        results = collections.Counter(errno.errorcode[error.errno] if error else "success" for error in errors)
        log(
            f"{function.__name__}: results={dict(results)} file_count={sum(map(len, paths))}",
            (
                f"free_mib={[cluster.get_free_mib(name) for name in cluster.server_names]} "
                f"health={cluster.get_status().get('health')}"
            ),
        )
        return dict(results)

    run_threads(create_files)
    if "--failover" in sys.argv:
        leader = cluster[cluster.get_leader()]
        leader.stop()
        leader.start()
        require(cluster.wait_until_healthy(), "the cluster is not healthy after the failover")
    if (results := run_threads(remove_files)) == {"success": THREAD_COUNT}:
        return None
    for name in cluster.server_names:
        log(name, *[line for line in cluster[name].read_log().splitlines() if "headroom" in line][-1:])
        cluster[name].stop()
    for name in cluster.server_names:
        cluster[name].start()
    return f"unlink gives {results}; after a restart of all servers it gives {run_threads(remove_files)}"


run_test(test_full_index)
