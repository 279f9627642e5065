"""Starts sendfile calls that wait for a stopped mount."""
import concurrent.futures
import os
import threading

from .checks import require_within
from .files import read_file

MAX_COPY_LENGTH = 0x123456


def start_blocked_copies(descriptors):
    """Returns a future of each call's byte count, once every call sleeps in the kernel."""
    output, thread_ids = os.open("/dev/null", os.O_WRONLY), []

    def copy_file(descriptor):
        thread_ids.append(threading.get_native_id())
        return os.sendfile(output, descriptor, 0, MAX_COPY_LENGTH)

    def count_blocked_calls():
        calls = [read_file(f"/proc/self/task/{thread_id}/syscall").split() for thread_id in thread_ids]
        return sum(call[4:5] == [hex(MAX_COPY_LENGTH).encode()] for call in calls)

    pool = concurrent.futures.ThreadPoolExecutor(len(descriptors))
    copies = [pool.submit(copy_file, descriptor) for descriptor in descriptors]
    require_within(lambda: count_blocked_calls() == len(descriptors), 60, "every sendfile is blocked")
    return copies
