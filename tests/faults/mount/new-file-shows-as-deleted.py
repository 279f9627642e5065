"""A lookup overlaps the open that creates its name. /proc must show the new descriptor with its path.

The lookup waits for the directory's lock before the creation ends. With --polling, lookups overlap every phase of
many creations instead. With --control there is no lookup.
"""
# Properties: seconds=15 timeout=200 variant=polling
import concurrent.futures
import os
import signal
import sys
import threading
import time

from harness import IS_CONTROL, LocalCluster, log, read_file, require_timing, run_test, wait_until

EXECUTOR = concurrent.futures.ThreadPoolExecutor(2)
MIN_CREATION_COUNT = 100
MAX_KERNEL_RACE_RATE = 0.05


def create_file(path):
    """Returns the path that /proc shows for the descriptor."""
    with open(path, "w") as file:
        return os.readlink(f"/proc/self/fd/{file.fileno()}")


def test_blocked_lookup(cluster, directory):
    # The creation waits for the lease of a stopped mount.
    reader, path = cluster.add_mount(), directory + "/file"
    for _ in range(20):
        os.path.exists(reader.path + "/file")
    os.kill(reader.process_id, signal.SIGSTOP)
    creation = EXECUTOR.submit(create_file, path)
    if not IS_CONTROL:
        time.sleep(0.05)
        lookup = threading.Thread(target=lambda: (os.path.exists(path), time.sleep(600)), daemon=True)
        lookup.start()
        status_path = f"/proc/self/task/{lookup.native_id}/status"
        wait_until(lambda: creation.done() or b"State:\tD" in read_file(status_path), 60, 0.005)
        require_timing(not creation.done(), "the lookup did not wait for the creation")
    return creation.result() != path and f"/proc shows {creation.result()}"


def test_polling(_cluster, directory):
    deadline, creation_count, wrong_paths = time.monotonic() + 10, 0, []
    while time.monotonic() < deadline or creation_count < MIN_CREATION_COUNT:
        creation_count += 1
        path = f"{directory}/{creation_count}"
        creation = EXECUTOR.submit(create_file, path)
        while not IS_CONTROL and not creation.done():
            os.path.exists(path)
        if creation.result() != path:
            wrong_paths.append(creation.result())
    log(summary := f"{len(wrong_paths)} of {creation_count} new descriptors have a wrong path")
    # The expected failure accepts only the second description.
    if len(wrong_paths) > MAX_KERNEL_RACE_RATE * creation_count:
        return summary
    return wrong_paths and f"/proc shows {wrong_paths[0]}"


def test_creation():
    cluster = LocalCluster(3)
    return (test_polling if "--polling" in sys.argv else test_blocked_lookup)(cluster, cluster.mount_volume())


run_test(test_creation)
