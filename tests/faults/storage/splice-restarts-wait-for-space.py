"""One sendfile of many MiB to a full set must return after the 40 s that a write waits for space.

With --io-uring the call is one asynchronous direct write. slow_removals.py has the trigger.
"""
# Properties: seconds=65 timeout=300 variant=io-uring
import concurrent.futures
import os
import subprocess
import sys

from slow_removals import open_file_on_full_set

from harness import MIB, compile_program, log, run_test

MAX_SECONDS, CONTENT_SIZE = 55, 40 * MIB


def check_write():
    source = os.memfd_create("source")
    os.pwrite(source, os.urandom(CONTENT_SIZE), 0)
    executor = concurrent.futures.ThreadPoolExecutor()
    if "--io-uring" in sys.argv:
        program = compile_program("uring_copy.c", "-luring")
        descriptor = open_file_on_full_set(os.O_DIRECT)
        write = executor.submit(subprocess.run, program, stdin=source, stdout=descriptor)
    else:
        write = executor.submit(os.sendfile, open_file_on_full_set(), source, 0, CONTENT_SIZE)
    if concurrent.futures.wait([write], MAX_SECONDS).not_done:
        return f"the write is still blocked after {MAX_SECONDS} s"
    log("the write gave", write.exception() or write.result())


run_test(check_write)
