"""A mount calls stat on a wide directory while a client creates a file in it. Afterwards its mtime must be later.

The first call makes the home mark the directory's attributes, and the create makes it end its share lease.
With --control the create starts after that stat has returned. With --library the reader uses libshoal too.
"""
# Properties: seconds=40 needs=tun variant=library
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, BridgedCluster, log, run_test

DIRECTORY_COUNT, ROUND_COUNT, WIDENING_THRESHOLD = 12, 12, 16


class NarrowThresholdCluster(BridgedCluster):
    def run_checked(self, *arguments):
        options = ["--widening-threshold", WIDENING_THRESHOLD] * (arguments[0] == "create-volume")
        return super().run_checked(*arguments, *options)


def check_promise():
    cluster = NarrowThresholdCluster(6)
    # Each commit takes a few milliseconds, as on a disk.
    for name in cluster.server_names:
        cluster.add_delay(name, 2)
    reader_root = cluster.mount_volume()
    reader, writer, observer = (cluster.connect_client(raises_errors=True) for _ in range(3))
    uses_library = "--library" in sys.argv

    def get_mtime(path):
        return reader.get_times(path)[0] if uses_library else os.stat(reader_root + path).st_mtime_ns

    def create_file(path, delay):
        time.sleep(delay)
        writer.publish_file(path)

    paths = [f"/directory{index}" for index in range(DIRECTORY_COUNT)]
    for path in paths:
        observer.mkdir(path, 0o755)
        for index in range(WIDENING_THRESHOLD + 4):
            observer.mkdir(f"{path}/filler{index}", 0o755)
    executor = ThreadPoolExecutor(1)
    for round_index in range(ROUND_COUNT):
        # The change ends the reader's lease, and the stat acquires the share lease. No read lease is granted for 1 s.
        for path in paths:
            observer.mkdir(f"{path}/round{round_index}", 0o755)
            get_mtime(path)
        time.sleep(1.2)
        change_times = {}
        for path in paths:
            if IS_CONTROL:
                get_mtime(path)
            delay = random.uniform(-0.008, 0.012)
            change = executor.submit(create_file, f"{path}/file{round_index}", max(-delay, 0))
            time.sleep(max(delay, 0))
            get_mtime(path)
            change.result()
            change_times[path] = time.time_ns()
        stale_paths = [path for path in paths if get_mtime(path) < change_times[path] - 0.5e9]
        log(f"round_index={round_index} stale_paths={stale_paths}")
        if stale_paths:
            time.sleep(15)
            count = sum(get_mtime(path) < change_times[path] - 0.5e9 for path in stale_paths)
            return f"{len(stale_paths)} directories had the mtime from before a create, and {count} still after 15 s"


run_test(check_promise)
