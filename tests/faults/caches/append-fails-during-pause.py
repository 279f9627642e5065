"""An append that begins while its mount is stopped must only be delayed. Its descriptor got O_APPEND from fcntl.

With --size-limit, the caller has an RLIMIT_FSIZE of 1 GiB. With --control, it got O_APPEND from open.
"""
# Properties: seconds=10 timeout=170 linux=6.16 variant=size-limit
import fcntl
import os
import resource
import signal
import sys
import threading

from harness import IS_CONTROL, LocalCluster, get_call_result, require_within, run_test
from harness.kernel_size import has_size_expired


def check_append():
    mount = LocalCluster(3).add_mount()
    descriptor = os.open(mount.path + "/file", os.O_CREAT | os.O_RDWR | (os.O_APPEND if IS_CONTROL else 0))
    os.write(descriptor, b"a")
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    if "--size-limit" in sys.argv:
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
    os.kill(mount.process_id, signal.SIGSTOP)
    require_within(lambda: has_size_expired(descriptor), 60, "the watchdog has raised the size")
    threading.Timer(3, os.kill, (mount.process_id, signal.SIGCONT)).start()
    result = get_call_result(os.write, descriptor, b"b")
    return result != "success" and f"the append failed with {result}"


run_test(check_append)
