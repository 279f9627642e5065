"""A direct write is atomic within each aligned MiB, even if the kernel splits it into requests.

A mount writes chunk 1 while the library reads it. With --control, the kernel splits the calls only at multiples of
1 MiB. With --read it does so too, and the mount reads while the library writes. Other reads can mix, as on ext4.
"""
# Properties: seconds=8 variant=read
import mmap
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, Cluster, log, require, run_test, write_file

DURATION_SECONDS = 2
IS_MOUNT_READER = "--read" in sys.argv
IS_ALIGNED = IS_CONTROL or IS_MOUNT_READER
IOVEC_COUNT = 256 if IS_ALIGNED else 512
# The values are the file offset, the number of buffers, their size and their offset within a page.
CALL_LAYOUTS = {
    "unaligned buffer": (MIB, 1, MIB, 0 if IS_ALIGNED else 16),
    "many buffers": (MIB, IOVEC_COUNT, 4096 // IOVEC_COUNT, 0),
    "unaligned offset": (0 if IS_ALIGNED else MIB // 2, 1, 3 * MIB, 0),
}


def count_torn_reads(library, library_file, descriptor, layout):
    """Returns the number of reads that mix versions of chunk 1, and the number of all reads."""
    offset, buffer_count, buffer_size, page_offset = layout
    call_size = buffer_count * buffer_size
    checked_size = min(call_size, MIB)
    deadline = time.monotonic() + DURATION_SECONDS

    def allocate_buffers(value):
        memory = memoryview(mmap.mmap(-1, page_offset + call_size))[page_offset:]
        memory[:] = bytes([value]) * call_size
        return [memory[start:start + buffer_size] for start in range(0, call_size, buffer_size)]

    def write_versions():
        while time.monotonic() < deadline:
            for value in (2, 3, 4):
                if IS_MOUNT_READER:
                    library.write_range(library_file, bytes([value]) * checked_size, MIB)
                else:
                    size = os.pwritev(descriptor, allocate_buffers(value), offset)
                    require(size == call_size, f"pwritev wrote {size} of {call_size} bytes")

    def read_chunk():
        if not IS_MOUNT_READER:
            return library.read_range(library_file, checked_size, MIB)
        buffers = allocate_buffers(0)
        size = os.preadv(descriptor, buffers, offset)
        require(size == call_size, f"preadv read {size} of {call_size} bytes")
        return b"".join(buffers)[MIB - offset:][:checked_size]

    read_count = torn_count = 0
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_versions)
        while not writer.done():
            content = read_chunk()
            read_count += 1
            torn_count += content.count(content[0]) != checked_size
        writer.result()
    return torn_count, read_count


def check_atomicity():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    root, client = cluster.mount_volume(), cluster.connect_client()
    violations = []
    for name, layout in CALL_LAYOUTS.items():
        write_file(f"{root}/{name}", b"\1" * 4 * MIB)
        descriptor = os.open(f"{root}/{name}", os.O_RDWR | os.O_DIRECT)
        library_file = client.open_file(f"/{name}", os.O_RDWR)
        torn_count, read_count = count_torn_reads(client.library, library_file, descriptor, layout)
        summary = f"{name}: {torn_count} of {read_count} reads mixed versions of one chunk"
        log(summary)
        if torn_count:
            violations.append(summary)
    return violations


run_test(check_atomicity)
