"""Removing many small files from a full set must finish, with all servers running."""
# Properties: seconds=170 cores=2 needs=loop
import errno
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, Cluster, log, run_test

DISK_MIB, THREAD_COUNT, FILES_PER_THREAD, FILE_SIZE = 192, 32, 4000, 250


def test_removals():
    cluster = Cluster(request_timeout="5m", memory="64MiB", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, DISK_MIB * (2 if IS_CONTROL else 1))
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    paths = [[f"/{thread}/{index}" for index in range(FILES_PER_THREAD)] for thread in range(THREAD_COUNT)]

    def create_files(thread_index):
        client.mkdir(f"/{thread_index}", 0o755)
        for path in paths[thread_index]:
            client.publish_file(path, os.urandom(FILE_SIZE))

    def remove_files(thread_paths):
        while thread_paths:
            client.unlink(thread_paths[0])
            del thread_paths[0]

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(create_files, range(THREAD_COUNT)))
    try:
        for index in range(0 if IS_CONTROL else DISK_MIB):
            client.publish_file(f"/large-{index}", os.urandom(MIB))
    except OSError as error:
        assert error.errno == errno.ENOSPC, error
    for thread_paths in paths:
        threading.Thread(target=remove_files, args=(thread_paths,), daemon=True).start()
    counts, exit_count = [], 0
    while len(counts) < 60:
        counts.append(sum(map(len, paths)))
        exit_count += len(cluster.restart_exited_nodes())
        log(
            f"file_count={counts[-1]} free_mib={[cluster.get_free_mib(name) for name in cluster.server_names]} "
            f"exit_count={exit_count}"
        )
        # Under 2,000 removals in 30 s count as a stall.
        if counts[-1] == 0 or (len(counts) > 6 and counts[-7] - counts[-1] < 2000):
            break
        time.sleep(5)
    for name in cluster.server_names:
        log(
            name,
            *[line[:220] for line in cluster[name].read_log().splitlines() if "critical" in line or "headroom" in line][
                -1:
            ],
        )
    if counts[-1] or exit_count:
        return f"file_count={counts[-1]} remains, exit_count={exit_count} health={cluster.get_status().get('health')}"


run_test(test_removals)
