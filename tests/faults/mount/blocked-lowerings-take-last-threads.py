"""A mount that can start 4 more threads must lower the kernel's sizes of 100 files, each with a pending READ.

Each lowering waits for its READ's page, and the READ waits for the new size. With --control, there is no limit.
"""
# Properties: seconds=12 timeout=200
import concurrent.futures
import os
import signal

from harness import IS_CONTROL, LocalCluster, require_within, run_test, write_file
from harness.blocked_copy import start_blocked_copies
from harness.kernel_size import has_size_expired
from harness.thread_limit import LARGE_STACK_PREFIX, limit_threads

FILE_COUNT, FILE_SIZE = 100, 20_000


def check_copies():
    mount = LocalCluster(3).add_mount(prefix=LARGE_STACK_PREFIX)
    paths = [f"{mount.path}/{index}" for index in range(FILE_COUNT)]
    for path in paths:
        write_file(path, b"x" * FILE_SIZE)
    descriptors = [os.open(path, os.O_RDONLY) for path in paths]
    os.kill(mount.process_id, signal.SIGSTOP)
    require_within(lambda: all(map(has_size_expired, descriptors)), 60, "the watchdog has raised every size")
    if not IS_CONTROL:
        limit_threads(mount, 4)
    copies = start_blocked_copies(descriptors)
    os.kill(mount.process_id, signal.SIGCONT)
    if blocked_copies := concurrent.futures.wait(copies, 60).not_done:
        mount.process.kill()
        return f"{len(blocked_copies)} of {FILE_COUNT} sendfile calls have not returned after 60 s"
    results = {copy.exception() or copy.result() for copy in copies}
    return results != {FILE_SIZE} and f"sendfile gave {results}, expected FILE_SIZE={FILE_SIZE}"


run_test(check_copies)
