"""Observes which calls a mount's kernel answers from its caches, and holds the mount's event loop."""
import contextlib
import ctypes
import os
import re
import urllib.request

from .checks import require, require_timing, wait_until

METRICS_ADDRESS = "127.0.0.1:9100"
METRICS_OPTION = f"metrics_address={METRICS_ADDRESS}"
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_FOR_THREADS = 17, 0x4206, 0x4207, 0x40000000


def count_kernel_requests():
    """Returns the number of requests that the mount with METRICS_OPTION has answered."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://{METRICS_ADDRESS}/metrics", timeout=60).read().decode()
    return sum(map(int, re.findall(r"^shoal_mount_request_duration_seconds_count\S* (\d+)", text, re.MULTILINE)))


def count_requests_of_calls(function, call_count):
    first_count = count_kernel_requests()
    for _ in range(call_count):
        function()
    return count_kernel_requests() - first_count


def call_until_cached(function):
    """Repeats `function` until it sends no request."""
    is_cached = wait_until(lambda: count_requests_of_calls(function, 50) == 0, 30, 0)
    require_timing(is_cached, "the kernel did not cache the directory")


@contextlib.contextmanager
def hold_event_loop(process_id):
    """Stops only the main thread, as a lack of CPU time does. The other threads get no signal."""
    libc = ctypes.CDLL(None, use_errno=True)
    for request in PTRACE_SEIZE, PTRACE_INTERRUPT:
        require(libc.ptrace(request, process_id, None, None) == 0, f"ptrace: {os.strerror(ctypes.get_errno())}")
    os.waitpid(process_id, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        libc.ptrace(PTRACE_DETACH, process_id, None, None)
