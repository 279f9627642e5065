"""One mount truncates files. Another extends them with fallocate and calls sendfile. No call may take seconds.

With --control there is no fallocate.
"""
# Properties: seconds=10 timeout=170
import os
import time

from harness import IS_CONTROL, LocalCluster, get_call_result, run_test, write_file
from harness.races import repeat_calls

FILE_COUNT = 6
MIN_SIZE, ALLOCATED_SIZE = 10_000, 15_000
STALL_SECONDS = 1.9


def check_durations():
    cluster = LocalCluster(3)
    local, remote = cluster.mount_volume(), cluster.mount_volume()
    output, violations = os.open("/dev/null", os.O_WRONLY), []

    def time_call(function, *arguments):
        start_time = time.monotonic()
        result = get_call_result(function, *arguments)
        seconds = time.monotonic() - start_time
        if seconds >= STALL_SECONDS:
            violations.append(f"{function.__name__} gave {result} after seconds={seconds:.1f}")

    calls = []
    for index in range(FILE_COUNT):
        path = f"{local}/{index}"
        write_file(f"{remote}/{index}", b"x" * MIN_SIZE)
        calls += [(time_call, os.sendfile, output, os.open(path, os.O_RDONLY), 0, 60_000) for _ in range(2)]
        calls.append((time_call, os.ftruncate, os.open(f"{remote}/{index}", os.O_WRONLY), MIN_SIZE))
        if not IS_CONTROL:
            calls.append((time_call, os.posix_fallocate, os.open(path, os.O_RDWR), 0, ALLOCATED_SIZE))
    repeat_calls(calls, 8, violations)
    return violations and f"a call stalled without a fault: {violations}"


run_test(check_durations)
