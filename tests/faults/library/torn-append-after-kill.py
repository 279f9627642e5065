"""Kills processes that call shoal_append in a loop, and accepts and reads their files through another client.

With --control each append is followed by shoal_fsync, so that only one is in progress at the kill.
"""
import os
import random
import subprocess
import sys
import time

# Properties: seconds=30 variant=write-through
from harness import IS_CONTROL, MIB, Client, Library, LocalCluster, log, run_test

OPEN_FLAGS = os.O_WRONLY | os.O_CREAT | (0 if "--write-through" in sys.argv else Library.O_WRITE_BEHIND)
RECORD_SIZES = [[700000], [8 * MIB, 100]]
WRITER_COUNT = 24
MAX_FILE_SIZE = 48 * MIB


def list_records(writer_index):
    sizes = RECORD_SIZES[writer_index % len(RECORD_SIZES)]
    return [b"h", b"h"] + [b"r" * size for size in sizes] * (MAX_FILE_SIZE // sum(sizes))


def append_records(config, writer_index):
    library = Library()
    file = Client(config).open_file(f"log-{writer_index}", OPEN_FLAGS)
    for record_index, record in enumerate(list_records(writer_index)):
        library.check_result(library.append(file, record, len(record), None))
        if IS_CONTROL:
            library.check_result(library.fsync(file))
        if record_index == 1:
            print(flush=True)
    time.sleep(60)


def test_appends():
    cluster = LocalCluster(9)
    for writer_index in range(WRITER_COUNT):
        writer = subprocess.Popen(
            [sys.executable, __file__, "--writer", cluster.client_config, str(writer_index), *sys.argv[1:]],
            stdout=subprocess.PIPE,
        )
        writer.stdout.readline()
        time.sleep(random.uniform(0.03, 0.1))
        writer.kill()
        writer.wait()
    library = Library()
    client = cluster.connect_client()
    torn_files = set()
    for writer_index in range(WRITER_COUNT):
        client.removexattr(f"log-{writer_index}", "system.shoal.incomplete")
        file = client.open_file(f"log-{writer_index}", os.O_RDONLY)
        content, offset = library.read_range(file, MAX_FILE_SIZE + MIB), 0
        for record in list_records(writer_index):
            saved_count = content[offset : offset + len(record)].count(record[:1])
            if saved_count not in (0, len(record)):
                log(
                    f"log-{writer_index}: size={len(content)}, the append at offset {offset} has "
                    f"{saved_count} of its {len(record)} bytes"
                )
                torn_files.add(writer_index)
            offset += len(record)
    return torn_files and f"{len(torn_files)} of {WRITER_COUNT} files have a partly written append"


if "--writer" in sys.argv:
    append_records(sys.argv[2], int(sys.argv[3]))
else:
    run_test(test_appends)
