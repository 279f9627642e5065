"""A direct read from another mount has pinned a page of a shared mapping, which then moves to a third client.

If the read ends 1 s later, the page and the file must have its bytes. If it outlasts the move, an access to the page
may fail instead. With --remapped, another mmap of the file on the same mount removes the page.
With --late-check, the mount's check of the buffer ends only after the read and its thread. With --late-private-check,
that read fills private memory, so the page must keep its store.
"""
# Properties: seconds=10 timeout=170 linux=6.16 variant=remapped,late-check,late-private-check
import errno
import mmap
import os
import signal
import subprocess
import sys
import threading

from harness import IS_CONTROL, LocalCluster, read_file, require_within, run_test, write_file
from harness.processes import delay_system_calls

IS_CHECK_LATE = bool({"--late-check", "--late-private-check"} & set(sys.argv))


def load_buffer(buffer):
    """Returns the bytes, or EFAULT where a load would raise SIGBUS."""
    read_end, write_end = os.pipe()
    try:
        return os.read(read_end, os.write(write_end, buffer))
    except OSError as error:
        return errno.errorcode[error.errno]


def read_during_removal(mounts, name, resume_delay=None, is_private=False):
    """Returns the mapping's content. With is_private, the read fills other memory, and a store changes the page."""
    holder, other, source = mounts
    write_file(other.path + name, b"old")
    descriptor = os.open(source.path + "/source", os.O_RDONLY | os.O_DIRECT)
    mapping = mmap.mmap(os.open(holder.path + name, os.O_RDWR), 3)
    buffer = bytearray(3) if is_private else mapping
    if resume_delay:
        # mmap blocks this interpreter's other threads, and starting a process sends a FLUSH to `source`.
        script = f"read line; sleep {resume_delay}; kill -CONT {source.process_id}"
        resumer = subprocess.Popen(["sh", "-c", script], stdin=subprocess.PIPE)
    is_source_stopped = threading.Event()
    thread = threading.Thread(target=lambda: is_source_stopped.wait() and os.preadv(descriptor, [buffer], 0))
    thread.start()
    if IS_CHECK_LATE:
        maps_path = f"/proc/{thread.native_id}/task/{thread.native_id}/maps"
        tracer = delay_system_calls(holder.process_id, "openat", 100, maps_path)
    if is_private:
        mapping[:] = b"new"  # After the start of strace, whose FLUSH would save the page.
    os.kill(source.process_id, signal.SIGSTOP)
    os.waitpid(source.process_id, os.WUNTRACED)
    is_source_stopped.set()

    def is_read_sent():
        stack = read_file(f"/proc/self/task/{thread.native_id}/stack")
        return b"request_wait_answer" in stack and b"fault" not in stack

    require_within(is_read_sent, 60, "the read waits for its reply")
    if resume_delay:
        resumer.stdin.close()
    if not IS_CONTROL and "--remapped" in sys.argv:
        mmap.mmap(os.open(holder.path + name, os.O_RDWR), 3)
    elif not IS_CONTROL:
        read_file(other.path + name)
    if is_private and not IS_CHECK_LATE:
        load_buffer(mapping)  # Waits for the mount's check of the buffer, which fails the page if the read has ended.
    os.kill(source.process_id, signal.SIGCONT)
    thread.join()
    if IS_CHECK_LATE:
        require_within(lambda: not os.path.exists(f"/proc/{thread.native_id}"), 60, "the reader's thread has ended")
        tracer.kill()
    return load_buffer(mapping)


def check_buffers():
    cluster = LocalCluster(3)
    _, other, _ = mounts = [cluster.add_mount() for _ in range(3)]
    write_file(other.path + "/source", b"new")
    if "--late-private-check" not in sys.argv:
        stalled = read_during_removal(mounts, "/stalled")
        if stalled not in (b"new", "EFAULT"):
            return f"the bytes of a stalled read are lost: mapping={stalled}"
    if "--late-check" in sys.argv:
        return None
    unrelated = read_during_removal(mounts, "/unrelated", is_private=True)
    if unrelated != b"new":
        return f"a stalled read into other memory has affected the page: mapping={unrelated}"
    if IS_CHECK_LATE:
        return None
    resumed = (read_during_removal(mounts, "/resumed", resume_delay=1), read_file(other.path + "/resumed"))
    return resumed != (b"new", b"new") and f"the bytes of a resumed read are lost: (mapping, file)={resumed}"


run_test(check_buffers)
