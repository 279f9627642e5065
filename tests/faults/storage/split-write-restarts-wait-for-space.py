"""One write of many MiB goes to a full set, on which removals free 1 MiB every 3 s.

The call waits for space for 40 s, and then returns a short count. With --control nothing is removed.
"""
# Properties: seconds=50 timeout=200
import os
import time

from slow_removals import open_file_on_full_set

from harness import MIB, get_call_result, log, run_test

MAX_SECONDS = 75


def check_write():
    descriptor = open_file_on_full_set()
    content, start_time = os.urandom(40 * MIB), time.monotonic()
    result = get_call_result(os.write, descriptor, content)
    seconds = time.monotonic() - start_time
    description = f"the write gave {result} after {seconds:.0f} s, with st_size={os.fstat(descriptor).st_size}"
    log(description)
    return (seconds > MAX_SECONDS or result not in ("success", "ENOSPC")) and description


run_test(check_write)
