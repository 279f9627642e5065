"""After the removal of the files that filled a set, at least 90% as many must fit again.

The files hold an extended attribute, which is stored in the index. With --control they hold 4 KiB of content.
"""
# Properties: seconds=120 needs=loop
import errno
import itertools
import os
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, log, run_test, wait_until

DISK_MIB, THREAD_COUNT, VALUE_SIZE, ROUND_COUNT = 192, 32, 16000, 2


def test_reuse():
    cluster = Cluster(request_timeout="5m", memory="64MiB", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, DISK_MIB)
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    paths, name_indexes = [], itertools.count()

    def create_files(_):
        try:
            while True:
                path = f"/{next(name_indexes)}"
                client.publish_file(path, os.urandom(4096 if IS_CONTROL else 1))
                if not IS_CONTROL:
                    client.setxattr(path, "user.provenance", os.urandom(VALUE_SIZE), VALUE_SIZE, 0)
                paths.append(path)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise

    def fill_set():
        list(pool.map(create_files, range(THREAD_COUNT)))
        return len(paths)

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        file_count = fill_set()
        for _ in range(ROUND_COUNT):
            list(pool.map(client.unlink, paths))
            paths.clear()
            log(f"removed: free_mib={[cluster.get_free_mib(name) for name in cluster.server_names]}")
            is_refilled = wait_until(lambda: fill_set() >= file_count * 0.9, 120)
            summary = f"{len(paths)} of {file_count} files fit again"
            log(summary, f"free_mib={[cluster.get_free_mib(name) for name in cluster.server_names]}")
            if not is_refilled:
                return summary


run_test(test_reuse)
