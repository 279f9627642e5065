"""A read of a quiet file waits for a page fault in its buffer while another mount overwrites the range.

With --io-uring, the reader has loaded liburing. With --wrong-clock, it is outside its mount's PID namespace,
the file has just been written, and the clock of its mount is an hour ahead.
With --page-cache, its mount has the option page_cache.
"""
# Properties: seconds=15 timeout=170 variant=io-uring
import ctypes
import mmap
import os
import signal
import sys
import threading
import time

from harness import IS_CONTROL, LocalCluster, read_file, require_timing, require_within, run_test, write_file

SIZE = 1 << 20
QUIET_PERIOD_SECONDS = 3
HAS_WRONG_CLOCK = "--wrong-clock" in sys.argv
WRONG_CLOCK_PREFIX = (
    "env",
    "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
    "FAKETIME=+1h",
    "FAKETIME_DONT_FAKE_MONOTONIC=1",
    "FAKETIME_FORCE_MONOTONIC_FIX=0",
    "NO_FAKE_STAT=1",
)


def check_atomicity():
    cluster = LocalCluster(3)
    prefix = ("unshare", "-p", "-f") if HAS_WRONG_CLOCK else ()
    options = "page_cache" if "--page-cache" in sys.argv else None
    reader = cluster.add_mount(options=options, prefix=prefix + (WRONG_CLOCK_PREFIX if HAS_WRONG_CLOCK else ()))
    writer, pager = cluster.add_mount(), cluster.add_mount()
    if "--io-uring" in sys.argv:
        ctypes.CDLL("liburing.so.2")
    write_time = time.monotonic()
    for name in ("file", "buffer"):
        write_file(f"{writer.path}/{name}", b"o" * SIZE)
    if not HAS_WRONG_CLOCK:
        time.sleep(QUIET_PERIOD_SECONDS + 1)
    descriptor = os.open(reader.path + "/file", os.O_RDONLY | (os.O_DIRECT if IS_CONTROL else 0))
    if HAS_WRONG_CLOCK:
        require_timing(time.monotonic() - write_time < QUIET_PERIOD_SECONDS - 1, "the file became quiet before open")
    buffer = mmap.mmap(os.open(pager.path + "/buffer", os.O_RDONLY), SIZE, mmap.MAP_PRIVATE)
    os.kill(pager.process_id, signal.SIGSTOP)
    thread = threading.Thread(target=os.preadv, args=(descriptor, [buffer], 0))
    thread.start()
    stack_path = f"/proc/self/task/{thread.native_id}/stack"
    require_within(lambda: b"filemap_fault" in read_file(stack_path), 60, "the read waits for its buffer")
    os.pwrite(os.open(writer.path + "/file", os.O_WRONLY), b"n" * SIZE, 0)
    os.kill(pager.process_id, signal.SIGCONT)
    thread.join()
    old_count = buffer[:].count(b"o")
    return 0 < old_count < SIZE and f"one read mixed two writes: old_count={old_count}"


run_test(check_atomicity)
