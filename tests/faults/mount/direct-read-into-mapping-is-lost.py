"""A direct read from another mount has pinned a page of a shared mapping, which then moves to a third client.

With --remapped, another mmap of the file on the same mount removes the page instead.
"""
# Properties: seconds=10 timeout=170 variant=remapped
import mmap
import os
import signal
import sys
import threading

from harness import IS_CONTROL, LocalCluster, read_file, require_within, run_test, write_file


def check_buffer():
    cluster = LocalCluster(3)
    holder, other, source = (cluster.add_mount() for _ in range(3))
    write_file(other.path + "/source", b"new")
    write_file(other.path + "/buffer", b"old")
    descriptor = os.open(source.path + "/source", os.O_RDONLY | os.O_DIRECT)
    buffer = mmap.mmap(os.open(holder.path + "/buffer", os.O_RDWR), 3)
    os.kill(source.process_id, signal.SIGSTOP)
    sizes = []
    thread = threading.Thread(target=lambda: sizes.append(os.preadv(descriptor, [buffer], 0)))
    thread.start()
    stack_path = f"/proc/self/task/{thread.native_id}/stack"
    require_within(lambda: b"request_wait_answer" in read_file(stack_path), 60, "the read waits for its reply")
    if not IS_CONTROL and "--remapped" in sys.argv:
        mmap.mmap(os.open(holder.path + "/buffer", os.O_RDWR), 3)
    elif not IS_CONTROL:
        read_file(other.path + "/buffer")
    os.kill(source.process_id, signal.SIGCONT)
    thread.join()
    return sizes == [3] and buffer[:] != b"new" and f"the read succeeded, but its bytes are lost: buffer={buffer[:]}"


run_test(check_buffer)
