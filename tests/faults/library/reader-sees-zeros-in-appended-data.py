"""One thread appends records without a zero byte, while others read near the end of the file.

All use one library client, or one mount. Leaders pause for 50 ms at a time, which causes no failover.

With --control the readers have their own client, or their own mount.
"""
import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

# Properties: seconds=30 cores=2 variant=write-through
from harness import IS_CONTROL, MIB, Library, LocalCluster, log, run_test

BUFFERS_WRITES = "--write-through" not in sys.argv
RECORD = b"r" * (128 << 10)
MAX_FILE_SIZE = 384 * MIB
READER_COUNT = 64
DURATION_SECONDS = 15
MAX_ROUND_COUNT = 4


def pause_leaders(cluster, stop_event):
    pids = [cluster.get_pid(replica_set["leader"]) for replica_set in cluster.get_status()["replica_sets"]]
    while not stop_event.wait(random.uniform(0, 0.02)):
        pid = random.choice(pids)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.05)
        os.kill(pid, signal.SIGCONT)


def count_wrong_reads(label, append_record, read_range):
    stop_event, size, results = threading.Event(), 0, []

    def read_records():
        while not stop_event.wait(0.002):
            offset = size + random.randrange(4 * MIB)
            content = read_range(4096, offset)
            if content:
                results.append((offset, b"\0" in content))

    deadline = time.monotonic() + DURATION_SECONDS
    with ThreadPoolExecutor(READER_COUNT) as executor:
        readers = [executor.submit(read_records) for _ in range(READER_COUNT)]
        try:
            while size < MAX_FILE_SIZE and time.monotonic() < deadline:
                assert append_record(RECORD) == len(RECORD)
                size += len(RECORD)
                time.sleep(0.002)
        finally:
            stop_event.set()
        for reader in readers:
            reader.result()
    offsets = [offset for offset, has_zeros in results if has_zeros]
    assert all(b"\0" not in read_range(4096, offset) for offset in offsets), "the final content is wrong"
    log(f"{label}: {len(offsets)} of {len(results)} reads returned zeros; first offsets: {offsets[:3]}")
    return len(offsets)


def test_reads():
    cluster = LocalCluster(9, mount_options="write_behind" if BUFFERS_WRITES else "write_through")
    mounts = [cluster.mount_volume(f"mount-{index}") for index in range(1 + IS_CONTROL)]
    library = Library()
    clients = [cluster.connect_client() for _ in range(1 + IS_CONTROL)]
    stop_event = threading.Event()
    pause_thread = threading.Thread(target=pause_leaders, args=(cluster, stop_event))
    pause_thread.start()
    wrong_count = 0
    try:
        for _ in range(MAX_ROUND_COUNT):
            flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | (Library.O_WRITE_BEHIND if BUFFERS_WRITES else 0)
            writer = clients[0].open_file("library-file", flags)
            reader = clients[-1].open_file("library-file", os.O_RDONLY)
            wrong_count += count_wrong_reads(
                "library",
                lambda record: library.append(writer, record, len(record), None),
                lambda length, offset: library.read_range(reader, length, offset),
            )
            library.close(writer)
            library.close(reader)
            writer = os.open(mounts[0] + "/mount-file", os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND)
            reader = os.open(mounts[-1] + "/mount-file", os.O_RDONLY | os.O_DIRECT)
            wrong_count += count_wrong_reads(
                "mount",
                lambda record: os.write(writer, record),
                lambda length, offset: os.pread(reader, length, offset),
            )
            os.close(writer)
            os.close(reader)
            if wrong_count:
                break
    finally:
        stop_event.set()
        pause_thread.join()
    return wrong_count and f"{wrong_count} reads returned zeros that the file never contained"


run_test(test_reads)
