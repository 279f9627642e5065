"""A read at the file position must not repeat a range, also if its ring is in the program's own memory.

With --explicit, repeated reads with an explicit offset must succeed, also at that position.
"""
# Properties: seconds=5 linux=7.3 variant=explicit variant_linux=6.5
import ctypes
import errno
import mmap
import os
import struct
import sys

from harness import LocalCluster, require, run_test, write_file

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
IORING_SETUP_NO_MMAP, IORING_ENTER_GETEVENTS, IORING_OP_READ = 1 << 14, 1, 22
# Offsets in struct io_uring_params.
FLAGS_OFFSET, SQ_TAIL_OFFSET, SQ_ADDRESS_OFFSET = 8, 44, 72
CQ_HEAD_OFFSET, CQ_ENTRIES_OFFSET, CQ_ADDRESS_OFFSET = 80, 100, 112
LIBC = ctypes.CDLL(None, use_errno=True)


def get_address(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


class Ring:
    """It has one submission entry and two completion entries."""

    def __init__(self):
        self.entry, self.queues = mmap.mmap(-1, mmap.PAGESIZE), mmap.mmap(-1, mmap.PAGESIZE)
        self.parameters = ctypes.create_string_buffer(120)
        self.call_count = 0
        struct.pack_into("I", self.parameters, FLAGS_OFFSET, IORING_SETUP_NO_MMAP)
        struct.pack_into("Q", self.parameters, SQ_ADDRESS_OFFSET, get_address(self.entry))
        struct.pack_into("Q", self.parameters, CQ_ADDRESS_OFFSET, get_address(self.queues))
        self.descriptor = LIBC.syscall(SYS_IO_URING_SETUP, 1, self.parameters)
        require(self.descriptor >= 0, f"io_uring_setup failed: errno={ctypes.get_errno()}")

    def get_parameter(self, offset):
        return struct.unpack_from("I", self.parameters, offset)[0]

    def read_byte(self, descriptor, offset):
        """Returns the byte, or the name of the error."""
        buffer = bytearray(1)
        struct.pack_into("BxxxiqQI", self.entry, 0, IORING_OP_READ, descriptor, offset, get_address(buffer), 1)
        completion_offset = self.get_parameter(CQ_ENTRIES_OFFSET) + self.call_count % 2 * 16
        self.call_count += 1
        struct.pack_into("I", self.queues, self.get_parameter(SQ_TAIL_OFFSET), self.call_count)
        submitted_count = LIBC.syscall(SYS_IO_URING_ENTER, self.descriptor, 1, 1, IORING_ENTER_GETEVENTS, None, None)
        require(submitted_count == 1, f"io_uring_enter failed: errno={ctypes.get_errno()}")
        _, result = struct.unpack_from("Qi", self.queues, completion_offset)
        struct.pack_into("I", self.queues, self.get_parameter(CQ_HEAD_OFFSET), self.call_count)
        return errno.errorcode[-result] if result < 0 else buffer[:result].decode()


def check_position():
    path = LocalCluster(3).mount_volume() + "/file"
    write_file(path, b"abc")
    ring = Ring()
    descriptor = os.open(path, os.O_RDONLY)
    if "--explicit" in sys.argv:
        results = [ring.read_byte(descriptor, offset) for offset in (2, 2, 0, 0, 0)]
        return results != list("ccaaa") and f"the reads gave {results}"
    results = [ring.read_byte(descriptor, offset) for offset in (2, 2, -1, -1)]
    return results not in (["c", "c", "a", "b"], ["c", "c", "a", "EIO"]) and f"the reads gave {results}"


run_test(check_position)
