"""A thread appends through AIO, and then makes a split append while another mount appends. It must stay whole.

With --short the first append is a write that ends at an inaccessible page of its buffer.
With --control the first append is synchronous.
"""
# Properties: seconds=5 variant=short
import ctypes
import mmap
import os
import platform
import struct
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, LocalCluster, read_file, require, run_test, wait_until

IO_SETUP, IO_SUBMIT, IO_GETEVENTS = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}[platform.machine()]
IOCB_CMD_PWRITE = 1
HEADER = b"header\n"
RECORD = b"r" * (16 * MIB)


def call_kernel(*arguments):
    return ctypes.CDLL(None).syscall(*(ctypes.c_long(item) if isinstance(item, int) else item for item in arguments))


def write_asynchronously(descriptor, content):
    context, event, buffer = ctypes.c_ulong(), (ctypes.c_int64 * 4)(), ctypes.create_string_buffer(content)
    request = struct.pack("=16xHhIQQq16x", IOCB_CMD_PWRITE, 0, descriptor, ctypes.addressof(buffer), len(content), 0)
    require(call_kernel(IO_SETUP, 1, ctypes.byref(context)) == 0, "io_setup failed")
    require(call_kernel(IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_char_p(request))) == 1, "io_submit failed")
    call_kernel(IO_GETEVENTS, context, 1, 1, event, None)
    return event[2]


def write_before_inaccessible_page(descriptor, content):
    source, offset = os.memfd_create("buffer"), mmap.PAGESIZE - len(content)
    os.pwrite(source, content + bytes(mmap.PAGESIZE), offset)
    buffer = mmap.mmap(source, 0)
    os.ftruncate(source, mmap.PAGESIZE)
    return os.write(descriptor, memoryview(buffer)[offset:])


def check_append():
    cluster = LocalCluster(3)
    paths = [cluster.mount_volume() + "/log" for _ in range(2)]
    first, second = (os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for path in paths)
    write_header = write_before_inaccessible_page if "--short" in sys.argv else write_asynchronously
    require((os.write if IS_CONTROL else write_header)(first, HEADER) == len(HEADER), "the append failed")

    def append_after_growth():
        wait_until(lambda: os.fstat(second).st_size > len(HEADER), 30, 0.001)
        os.write(second, b"x")

    other_append = ThreadPoolExecutor(1).submit(append_after_growth)
    require(os.write(first, RECORD) == len(RECORD), "the append was short")
    other_append.result()
    offset = read_file(paths[1]).index(b"x") - len(HEADER)
    return offset != len(RECORD) and f"another append is at offset {offset} of a record of {len(RECORD)} bytes"


run_test(check_append)
