"""A caller gets no CPU after the reply with a directory's entry timeout, and another mount renames that directory.
Calls in the parent must not wait for that caller, and the old name must stay missing after it has resumed.

With --getcwd, the caller holds no lock, and getcwd in the directory must not wait for it either.
With --control, the caller resumes at once.
"""
# Properties: seconds=10 timeout=170 variant=getcwd
import concurrent.futures
import contextlib
import os
import sys
import time

from harness import IS_CONTROL, LocalCluster, get_call_result, run_test, wait_until
from harness.kernel_cache import METRICS_OPTION, call_until_cached, hold_event_loop
from harness.stalled_call import StalledCall

CHECKS_GETCWD = "--getcwd" in sys.argv
MAX_TIMEOUT_SECONDS = 0.45


def revalidate_entry(descriptor):
    with contextlib.suppress(FileExistsError):
        os.open("old", os.O_PATH, dir_fd=descriptor) if CHECKS_GETCWD else os.mkdir("old", dir_fd=descriptor)


def has_new_path():
    return get_call_result(os.getcwd) == "success" and os.getcwd().endswith("/new")


def check_calls():
    cluster = LocalCluster(3)
    remote, local = cluster.add_mount(), cluster.add_mount(options=METRICS_OPTION)
    os.makedirs(remote.path + "/parent/old")
    parent = os.open(local.path + "/parent", os.O_PATH)
    call = StalledCall(revalidate_entry, parent)
    call_until_cached(lambda: os.stat("old", dir_fd=parent))
    if CHECKS_GETCWD:
        os.chdir(local.path + "/parent/old")
        # The entry's timeout ends, and the leases stay in use.
        wait_until(lambda: not os.stat("."), MAX_TIMEOUT_SECONDS, 0.01)
        call_until_cached(lambda: os.fstat(parent))
    with contextlib.ExitStack() as stall:
        with hold_event_loop(local.process_id):
            call.start_call(b"fuse_dentry_revalidate")
            if not IS_CONTROL:
                stall.enter_context(call.stall_process())
        time.sleep(0.03)
        os.rename(remote.path + "/parent/old", remote.path + "/parent/new")
        check = concurrent.futures.ThreadPoolExecutor().submit(os.fstat, parent)
        if not concurrent.futures.wait([check], 20).done:
            return "fstat of the parent waited for the stalled caller"
        if CHECKS_GETCWD and not wait_until(has_new_path, 10):
            return "getcwd waited for the stalled caller"
    call.wait_for_success()
    if os.access("old", os.F_OK, dir_fd=parent) or not os.access("new", os.F_OK, dir_fd=parent):
        return "the directory has its old name"


run_test(check_calls)
