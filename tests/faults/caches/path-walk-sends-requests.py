"""The kernel must answer another user's walks through a deep path of unchanged directories by itself.

With --no-aio, io_setup fails, so the mount has no guard. It must log that, and the kernel must cache nothing.
"""
# Properties: seconds=5 variant=no-aio
import os
import sys

from harness import LocalCluster, run_test, wait_until
from harness.kernel_cache import METRICS_OPTION, count_kernel_requests, count_requests_of_calls
from harness.processes import USER_ID

DEPTH = 8
# More than the guard's first two lists have.
SIBLING_COUNT = 100
WALK_COUNT = 5 * SIBLING_COUNT
FAIL_IO_SETUP = ["strace", "-fqq", "-o/dev/null", "--seccomp-bpf", "--trace=io_setup", "--inject=io_setup:error=EAGAIN"]


def check_walks():
    has_aio = "--no-aio" not in sys.argv
    cluster = LocalCluster(3)
    remote = cluster.add_mount()
    local = cluster.add_mount(options=f"allow_other,{METRICS_OPTION}", prefix=[] if has_aio else FAIL_IO_SETUP)
    paths = ["directory/" * (DEPTH - 1) + str(index) for index in range(SIBLING_COUNT)]
    for path in paths:
        os.makedirs(f"{remote.path}/top/{path}")
    top = os.open(local.path + "/top", os.O_PATH)
    count_kernel_requests()  # Imports modules that the user may not read.
    os.seteuid(USER_ID)

    def count_requests_per_walk():
        return count_requests_of_calls(lambda: [os.stat(path, dir_fd=top) for path in paths], 5) / WALK_COUNT

    if has_aio:
        if not wait_until(lambda: count_requests_per_walk() == 0, 60, 0):
            return f"a walk sends {count_requests_per_walk()} requests"
    elif not wait_until(lambda: count_requests_per_walk() and "caches no directories" in local.read_log(), 60, 0):
        return "the mount did not log that it has no guard"
    elif (request_count := count_requests_per_walk()) < 3 * DEPTH:
        return f"a walk without a guard sends only {request_count} requests"


run_test(check_walks)
