"""An AIO write into a hole fails with ENOSPC while the same mount makes an append that the kernel splits.

The append must add exactly the bytes that it reports. With --control the AIO write fails before the append begins.
"""
# Properties: seconds=15 timeout=170
import ctypes
import errno
import mmap
import os
import platform
import struct

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, make_directory_on_set, require, run_test

IO_SETUP, IO_SUBMIT, IO_GETEVENTS = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}[platform.machine()]
IOCB_CMD_PWRITE = 1
BLOCK_SIZE = MIB // 2
LINES = [b"%07d\n" % index for index in range(1000)]
RECORD = b"".join(LINES)


def call_kernel(*arguments):
    return ctypes.CDLL(None).syscall(*(ctypes.c_long(item) if isinstance(item, int) else item for item in arguments))


def create_sparse_file(cluster, root):
    """Returns the path of a file whose second chunk is on a full set, and whose other chunks are not."""
    client = cluster.connect_client()
    full_directory = make_directory_on_set(cluster, client, "full", 1)
    directory = make_directory_on_set(cluster, client, "directory", 2)
    paths = [f"{directory}/file{index}" for index in range(48)]
    for path in paths:
        client.publish_file(path)
    size = MIB
    for file in [client.open_file(f"{full_directory}/{index}", os.O_CREAT | os.O_RDWR) for index in range(200)]:
        if size >= 256 and client.library.write_range(file, os.urandom(size), 0) < 0:
            size //= 4
    for path in paths:
        descriptor = os.open(root + path, os.O_WRONLY)
        results = [get_call_result(os.pwrite, descriptor, os.urandom(BLOCK_SIZE), index * MIB) for index in range(3)]
        os.close(descriptor)
        if results == ["success", "ENOSPC", "success"]:
            return path
    require(False, "no file has the required placement")


def check_appends():
    cluster = LocalCluster(6, memory="32MiB", capacity="64MiB")
    cluster.run_checked("rebalance", "pause")
    root = cluster.mount_volume()
    path = create_sparse_file(cluster, root)
    client = cluster.connect_client()
    reader = client.open_file(path, os.O_RDONLY)
    writer = os.open(root + path, os.O_WRONLY | os.O_DIRECT)
    appender = os.open(root + path, os.O_WRONLY | os.O_APPEND)
    context = ctypes.c_ulong()
    require(call_kernel(IO_SETUP, 1, ctypes.byref(context)) == 0, "io_setup failed")
    block = mmap.mmap(-1, BLOCK_SIZE)
    block.write(os.urandom(BLOCK_SIZE))
    address = ctypes.addressof(ctypes.c_char.from_buffer(block))
    request = ctypes.c_char_p(struct.pack("=16xHhIQQq16x", IOCB_CMD_PWRITE, 0, writer, address, BLOCK_SIZE, MIB))

    def wait_for_failure():
        event = (ctypes.c_int64 * 4)()
        call_kernel(IO_GETEVENTS, context, 1, 1, event, None)
        require(event[2] == -errno.ENOSPC, f"the AIO write returned {event[2]}, expected ENOSPC")

    for round_index in range(30):
        offset = os.fstat(appender).st_size
        require(call_kernel(IO_SUBMIT, context, 1, ctypes.byref(request)) == 1, "io_submit failed")
        if IS_CONTROL:
            wait_for_failure()
        count = os.writev(appender, LINES)
        if not IS_CONTROL:
            wait_for_failure()
        os.fsync(appender)
        content = client.library.read_range(reader, MIB, offset)
        if content != RECORD[:count]:
            return (
                f"round {round_index}: writev returned {count}, but appended {len(content)} bytes, "
                f"with {content.count(LINES[-1])} copies of its last line"
            )


run_test(check_appends)
