"""Two mounts poll a directory. A third renames directories into it. With --control they poll another directory."""
# Properties: seconds=40
import multiprocessing
import os
import time

from harness import IS_CONTROL, BridgedCluster, get_call_result, log, make_directory_on_set, run_test

POLL_INTERVAL_S = 0.005
ONE_WAY_DELAY_MS = 5


def poll_directory(path):
    for _ in range(10_000):
        get_call_result(os.listdir, path)
        time.sleep(POLL_INTERVAL_S)


def check_promise():
    cluster = BridgedCluster(6, request_timeout="20s")
    root, *reader_roots = (cluster.mount_volume() for _ in range(3))
    client = cluster.connect_client(raises_errors=True)
    source = make_directory_on_set(cluster, client, "jobs", 1)
    destination = make_directory_on_set(cluster, client, "results", 2)
    polled = make_directory_on_set(cluster, client, "other", 2) if IS_CONTROL else destination
    for index in range(10):
        client.mkdir(f"{source}/{index}", 0o755)
    # The delay makes a poll arrive between two steps of every attempt of the rename.
    cluster.add_delay("m0", ONE_WAY_DELAY_MS)
    for reader_root in reader_roots:
        multiprocessing.Process(target=poll_directory, args=(reader_root + polled,)).start()
    time.sleep(1)
    for index in range(10):
        start_time = time.monotonic()
        result = get_call_result(os.rename, f"{root}{source}/{index}", f"{root}{destination}/{index}")
        duration = time.monotonic() - start_time
        log(f"rename {index}: result={result} duration={duration:.3f} s")
        if result != "success" or duration > 10:
            return f"without a fault, rename gave {result} after {duration:.0f} s"


run_test(check_promise)
