"""The size that the kernel has of an open file."""
import ctypes
import struct

AT_EMPTY_PATH = 0x1000
AT_STATX_DONT_SYNC = 0x4000
STATX_SIZE = 0x200
STATX_SIZE_OFFSET = 40
UNKNOWN_FILE_SIZE = 1 << 51


def has_size_expired(descriptor):
    """True if the watchdog has marked the file's size as unknown. Sends no request to the mount."""
    status = ctypes.create_string_buffer(256)
    ctypes.CDLL(None).statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, status)
    return struct.unpack_from("Q", status, STATX_SIZE_OFFSET)[0] == UNKNOWN_FILE_SIZE
