"""The kernel must answer another user's walks through a deep path of unchanged directories by itself.

With --no-aio, io_setup fails, so the mount has no guard. It must log that, and the kernel must cache nothing.
With --container, a caller could be outside the mount's PID namespace. The mount must then see each step of a walk.
"""
# Properties: seconds=5 variant=no-aio,container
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
# The prefix of the mount's command, its log message, and the least number of requests for each directory.
VARIANTS = {
    "--no-aio": (FAIL_IO_SETUP, "caches no directories", 3),
    "--container": (["unshare", "--uts"], "may not show every caller", 1),  # Omits the option visible_callers.
}


def check_walks():
    prefix, message, min_request_count = VARIANTS.get(sys.argv[-1], ([], None, 0))
    cluster = LocalCluster(3)
    remote = cluster.add_mount()
    local = cluster.add_mount(options=f"allow_other,{METRICS_OPTION}", prefix=prefix)
    paths = ["directory/" * (DEPTH - 1) + str(index) for index in range(SIBLING_COUNT)]
    for path in paths:
        os.makedirs(f"{remote.path}/top/{path}")
    top = os.open(local.path + "/top", os.O_PATH)
    count_kernel_requests()  # Imports modules that the user may not read.
    os.seteuid(USER_ID)

    def count_requests_per_walk():
        return count_requests_of_calls(lambda: [os.stat(path, dir_fd=top) for path in paths], 5) / WALK_COUNT

    if not message:
        if not wait_until(lambda: count_requests_per_walk() == 0, 60, 0):
            return f"a walk sends {count_requests_per_walk()} requests"
    elif (request_count := min(count_requests_per_walk() for _ in range(4))) < min_request_count * DEPTH:
        return f"a walk sends only {request_count} requests"
    elif message not in local.read_log():
        return f"the mount did not log '{message}'"


run_test(check_walks)
