"""An append that begins while its mount is stopped must only be delayed. The mount may not trace the caller.

With --control the mount keeps CAP_SYS_PTRACE.
"""
# Properties: seconds=10 timeout=170
import os
import signal
import threading

from harness import IS_CONTROL, LocalCluster, get_call_result, require_within, run_test
from harness.kernel_size import has_size_expired


def check_append():
    mount = LocalCluster(3).add_mount(prefix=[] if IS_CONTROL else ["setpriv", "--bounding-set", "-sys_ptrace"])
    descriptor = os.open(mount.path + "/file", os.O_CREAT | os.O_RDWR | os.O_APPEND)
    os.write(descriptor, b"a")
    os.kill(mount.process_id, signal.SIGSTOP)
    require_within(lambda: has_size_expired(descriptor), 60, "the watchdog has raised the size")
    threading.Timer(3, os.kill, (mount.process_id, signal.SIGCONT)).start()
    result = get_call_result(os.write, descriptor, b"b")
    return result != "success" and f"the append failed with {result}"


run_test(check_append)
