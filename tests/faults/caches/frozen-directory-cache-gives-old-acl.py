"""A mount whose kernel has cached a directory is frozen with its watchdog while another mount changes the directory's
ACL. fgetxattr must then wait, fail, or give the new ACL.

With --held, only the event loops stop, and no signal is sent. With --killed, only the mount is killed.
With --control, the mount keeps running.
"""
# Properties: seconds=10 variant=held,killed
import concurrent.futures
import contextlib
import functools
import os
import signal
import sys

from harness import IS_CONTROL, Cluster, encode_acl, list_children, run_test, signal_processes
from harness.kernel_cache import METRICS_OPTION, call_until_cached, hold_event_loop

ACL_NAME = "system.posix_acl_access"
ROUND_COUNT = 1 if "--killed" in sys.argv else 5


def stop_mount(process_id, watchdog_id, stack):
    if "--held" in sys.argv:
        stack.enter_context(hold_event_loop(watchdog_id))
        stack.enter_context(hold_event_loop(process_id))
    elif "--killed" in sys.argv:
        os.kill(process_id, signal.SIGKILL)
    else:
        signal_processes([watchdog_id, process_id], signal.SIGSTOP)
        stack.callback(signal_processes, [process_id, watchdog_id], signal.SIGCONT)


def check_acl():
    cluster = Cluster("120s")
    cluster.create_volume(3)
    remote, local = cluster.add_mount(), cluster.add_mount(options=METRICS_OPTION)
    executor, old_acl = concurrent.futures.ThreadPoolExecutor(), encode_acl([2001])
    for index in range(ROUND_COUNT):
        os.mkdir(f"{remote.path}/{index}")
        os.setxattr(f"{remote.path}/{index}", ACL_NAME, old_acl)
        descriptor = os.open(f"{local.path}/{index}", os.O_RDONLY)
        (watchdog_id,) = list_children(local.process_id)
        read_acl = functools.partial(os.getxattr, descriptor, ACL_NAME)
        call_until_cached(lambda: (os.fstat(descriptor), read_acl()))
        with contextlib.ExitStack() as stack:
            if not IS_CONTROL:
                stop_mount(local.process_id, watchdog_id, stack)
            os.setxattr(f"{remote.path}/{index}", ACL_NAME, encode_acl([2002]))
            call = executor.submit(read_acl)
            concurrent.futures.wait([call], 1)
        if not (call.exception() and "--killed" in sys.argv) and call.result() == old_acl:
            return "fgetxattr gave the old ACL after its change had returned"


run_test(check_acl)
