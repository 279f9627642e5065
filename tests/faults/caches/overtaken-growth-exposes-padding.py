"""sendfile must return no padding although a truncation overtakes the append that its mount is still applying.

A READ that waits for a stopped set delays the mount's removal of pages. With --control, there is no such READ.
"""
# Properties: seconds=15 timeout=170
import itertools
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, LocalCluster, require_within, run_test, write_file

LAST_PAGE_OFFSET = 2 * MIB
INITIAL_SIZE, GROWN_SIZE, FINAL_SIZE = (LAST_PAGE_OFFSET + length for length in (100, 3000, 1000))
READ_SECONDS = 2
LONG_WATCH_AGE_SECONDS = 3


def create_file(cluster, directory):
    """Returns the name of a file of which only the second chunk is on another set, and the servers of that set."""
    for name in map(str, itertools.count()):
        write_file(f"{directory}/{name}", b"x" * LAST_PAGE_OFFSET)
        location = cluster.locate_path("/" + name)
        server_names = location["later_chunks"][0]["servers"]
        write_file(f"{directory}/{name}", b"x" * INITIAL_SIZE)
        if server_names != location["inode"]["servers"] and len(cluster.locate_path("/" + name)["later_chunks"]) == 2:
            return name, server_names
        os.unlink(f"{directory}/{name}")


def resume_after_reads(process_ids):
    time.sleep(READ_SECONDS)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)


def check_content():
    cluster = LocalCluster(6)
    directories = [cluster.mount_volume() for _ in range(4)]
    name, server_names = create_file(cluster, directories[0])
    appender, truncator = (os.open(f"{directory}/{name}", os.O_WRONLY) for directory in directories[:2])
    observer, reader = (os.open(f"{directory}/{name}", os.O_RDONLY) for directory in directories[2:])
    process_ids = [cluster.list_server_pids()[server_name] for server_name in server_names]
    time.sleep(LONG_WATCH_AGE_SECONDS)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    pool = ThreadPoolExecutor(4)
    calls = [] if IS_CONTROL else [pool.submit(os.sendfile, os.memfd_create("copy"), reader, MIB, 1)]
    time.sleep(0.1)
    calls.append(pool.submit(os.pwrite, appender, b"x" * (GROWN_SIZE - INITIAL_SIZE), INITIAL_SIZE))
    require_within(lambda: os.fstat(observer).st_size == GROWN_SIZE, 60, "the write has taken effect")
    calls.append(pool.submit(os.ftruncate, truncator, FINAL_SIZE))
    require_within(lambda: os.fstat(observer).st_size == FINAL_SIZE, 60, "the truncation has taken effect")

    copy, zero_count, resumption = os.memfd_create("copy"), 0, pool.submit(resume_after_reads, process_ids)
    while zero_count == 0 and not resumption.done():
        os.lseek(copy, 0, os.SEEK_SET)
        zero_count = os.pread(copy, os.sendfile(copy, reader, LAST_PAGE_OFFSET, 4096), 0).count(0)
    for call in calls:
        call.result()
    return zero_count != 0 and f"sendfile returned bytes that the file never had: zero_count={zero_count}"


run_test(check_content)
