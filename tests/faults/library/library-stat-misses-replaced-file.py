"""A library client with buffered writes calls shoal_stat on a name that another client keeps replacing atomically.

Each call must find a file with one link, also if the caller is paused until the replaced inode has been freed.
With --control, the client's own log file has no SHOAL_O_WRITE_BEHIND.
"""
# Properties: seconds=55 cores=2
import collections
import multiprocessing
import os
import signal
import time

from harness import IS_CONTROL, Client, Cluster, Library, log, run_test, signal_processes

READER_COUNT = 12
RUN_SECONDS = 3
PAUSE_SECONDS = 45


def publish_versions(config, stopped):
    client = Client(config, raises_errors=True)
    while not stopped.is_set():
        client.publish_file("/status", b"version")


def count_results(config, index, stopped, results):
    client, counts = Client(config), collections.Counter()
    file = client.open_file(f"/log{index}", os.O_CREAT | os.O_WRONLY | (0 if IS_CONTROL else Library.O_WRITE_BEHIND))
    while not stopped.value:
        client.library.write_range(file, b"\n", counts.total())
        result, _, link_count, _ = client.stat_path("/status")
        counts[f"error {result}" if result else f"st_nlink={link_count}"] += 1
    results.put(counts)


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    config, results = cluster.client_config, multiprocessing.SimpleQueue()
    publisher_stopped, readers_stopped = multiprocessing.Event(), multiprocessing.RawValue("b")
    multiprocessing.Process(target=publish_versions, args=(config, publisher_stopped)).start()
    root = cluster.mount_volume()
    while not os.path.exists(root + "/status"):
        time.sleep(0.1)
    readers = [
        multiprocessing.Process(target=count_results, args=(config, index, readers_stopped, results))
        for index in range(READER_COUNT)
    ]
    for reader in readers:
        reader.start()
    time.sleep(RUN_SECONDS)
    signal_processes([reader.pid for reader in readers], signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    signal_processes([reader.pid for reader in readers], signal.SIGCONT)
    readers_stopped.value = True
    counts = sum((results.get() for _ in readers), collections.Counter())
    publisher_stopped.set()
    log(description := f"shoal_stat of a name that always exists gave {dict(counts)}")
    return set(counts) != {"st_nlink=1"} and description


run_test(check_promise)
