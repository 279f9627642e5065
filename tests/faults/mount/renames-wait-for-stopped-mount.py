"""One mount renames directories that a stopped mount has leased: from their owners, or with --shared from its proxy.

Each announcer may wait for that mount once, but not in every rename. With --control the mount keeps running.
"""
# Properties: seconds=25 timeout=200 variant=shared
import os
import signal
import sys
import time

from harness import IS_CONTROL, LocalCluster, log, run_test

DIRECTORY_COUNT = 16
ACKNOWLEDGEMENT_TIMEOUT = 1


def test_renames():
    cluster = LocalCluster(9)
    renaming, reading = cluster.add_mount(), cluster.add_mount()
    other_readers = [cluster.add_mount() for _ in range(3 * ("--shared" in sys.argv))]
    for index in range(DIRECTORY_COUNT):
        os.makedirs(f"{renaming.path}/jobs/{index}/output")
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        for index in range(DIRECTORY_COUNT):
            for mount in (*other_readers, reading):
                os.stat(f"{mount.path}/jobs/{index}/output")
        time.sleep(0.1)
    if not IS_CONTROL:
        os.kill(reading.process_id, signal.SIGSTOP)
    durations = []
    for index in range(DIRECTORY_COUNT):
        start_time = time.monotonic()
        os.rename(f"{renaming.path}/jobs/{index}", f"{renaming.path}/jobs/{index}.done")
        durations.append(round(time.monotonic() - start_time, 2))
    os.kill(reading.process_id, signal.SIGCONT)
    log(f"the renames took {durations} s")
    return min(durations) >= ACKNOWLEDGEMENT_TIMEOUT


run_test(test_renames)
