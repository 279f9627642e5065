"""The pages that the kernel has of an open file."""
import collections
import ctypes

SYS_CACHESTAT = 451

PageCounts = collections.namedtuple("PageCounts", "cached dirty writeback evicted recently_evicted")


def count_pages(descriptor):
    """Sends no request to the mount. It needs Linux 6.5."""
    byte_range, counts = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * len(PageCounts._fields))()
    assert ctypes.CDLL(None).syscall(SYS_CACHESTAT, descriptor, byte_range, counts, 0) == 0
    return PageCounts(*counts)
