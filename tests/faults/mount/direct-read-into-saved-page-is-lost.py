"""A direct read from another mount has pinned a page of a shared mapping. msync saves that page, which then moves.

The mapping must have the bytes of the read, or raise SIGBUS. With --control, the page does not move.
"""
# Properties: seconds=5 linux=6.16
import mmap
import os
import signal
import threading

from harness import IS_CONTROL, LocalCluster, read_file, require_within, run_test, write_file
from harness.mappings import check_load


def check_buffer():
    cluster = LocalCluster(3)
    holder, other, source = (cluster.add_mount() for _ in range(3))
    write_file(other.path + "/source", b"\2")
    write_file(other.path + "/buffer", b"\1")
    descriptor = os.open(source.path + "/source", os.O_RDONLY | os.O_DIRECT)
    mapping = mmap.mmap(os.open(holder.path + "/buffer", os.O_RDWR), 1)
    os.kill(source.process_id, signal.SIGSTOP)
    os.waitpid(source.process_id, os.WUNTRACED)
    thread = threading.Thread(target=os.preadv, args=(descriptor, [mapping], 0))
    thread.start()

    def is_read_sent():
        stack = read_file(f"/proc/self/task/{thread.native_id}/stack")
        return b"request_wait_answer" in stack and b"fault" not in stack

    require_within(is_read_sent, 60, "the read waits for its reply")
    mapping.flush()
    if not IS_CONTROL:
        read_file(other.path + "/buffer")
    os.kill(source.process_id, signal.SIGCONT)
    thread.join()
    result = check_load(mapping, 0, 2)
    return result not in (None, "the load raised SIGBUS") and f"the bytes of the read are lost: {result}"


run_test(check_buffer)
