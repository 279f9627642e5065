"""A direct read from another volume fills a page of a shared mapping while the page's removal writes it back.

With --control the page is not removed. With --long-pause the mount is stopped for 10 s during that writeback.
"""
# Properties: seconds=10 timeout=170 variant=long-pause
import concurrent.futures
import ctypes
import mmap
import os
import signal
import sys
import threading
import time

from harness import (
    IS_CONTROL,
    LocalCluster,
    read_file,
    require_timing,
    require_within,
    run_test,
    wait_until,
    write_file,
)


def start_call(function, *arguments):
    """Returns the call's future, and a function that returns its kernel stack."""
    pool = concurrent.futures.ThreadPoolExecutor(1)
    stack_path = f"/proc/self/task/{pool.submit(threading.get_native_id).result()}/stack"
    return pool.submit(function, *arguments), lambda pool=pool: read_file(stack_path)


def is_waiting_for_source(stack):
    return b"request_wait_answer" in stack and b"fault" not in stack


def check_buffer():
    cluster = LocalCluster(3)
    holder, source = cluster.add_mount("holder"), LocalCluster(3, name="other").add_mount("source")
    write_file(source.path + "/source", b"new")
    write_file(holder.path + "/buffer", b"old")
    source_descriptor = os.open(source.path + "/source", os.O_RDONLY | os.O_DIRECT)
    descriptor = os.open(holder.path + "/buffer", os.O_RDWR)
    buffer = mmap.mmap(descriptor, 3)
    os.kill(source.process_id, signal.SIGSTOP)
    read, get_read_stack = start_call(os.preadv, source_descriptor, [buffer], 0)
    require_within(lambda: is_waiting_for_source(get_read_stack()), 60, "the read waits for its reply")
    for process_id in cluster.list_server_pids().values():
        os.kill(process_id, signal.SIGSTOP)
    if not IS_CONTROL:
        # Each mmap removes the file's pages. The call of the module mmap would first wait in fstat.
        arguments = (None, ctypes.c_size_t(3), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        removal, get_removal_stack = start_call(ctypes.CDLL(None).mmap, *arguments)
        is_laundered = wait_until(lambda: b"fuse_launder_folio" in get_removal_stack(), 20)
        require_timing(is_laundered, "the page was written back before its removal")
        time.sleep(0.2)  # The mount reads the WRITE.
    is_paused = "--long-pause" in sys.argv and not IS_CONTROL
    if is_paused:
        os.kill(holder.process_id, signal.SIGSTOP)
    os.kill(source.process_id, signal.SIGCONT)
    require_within(lambda: not is_waiting_for_source(get_read_stack()), 60, "the read gets its reply")
    for process_id in cluster.list_server_pids().values():
        os.kill(process_id, signal.SIGCONT)
    if is_paused:
        concurrent.futures.wait([removal], timeout=10)
        os.kill(holder.process_id, signal.SIGCONT)
    if not IS_CONTROL:
        removal.result()
    return (read.result(), buffer[:]) != (3, b"new") and f"the read's bytes are lost: buffer={buffer[:]}"


run_test(check_buffer)
