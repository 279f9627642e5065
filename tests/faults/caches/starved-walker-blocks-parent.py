"""A caller gets no CPU after the reply with a directory's entry timeout, and another mount renames that directory.
Calls in the parent must not wait for that caller, and the old name must stay missing after it has resumed.

With --control, the caller resumes at once.
"""
# Properties: seconds=10 timeout=170
import concurrent.futures
import contextlib
import os
import time

from harness import IS_CONTROL, LocalCluster, run_test
from harness.kernel_cache import METRICS_OPTION, call_until_cached, hold_event_loop
from harness.stalled_call import StalledCall


def revalidate_entry(descriptor):
    with contextlib.suppress(FileExistsError):
        os.mkdir("old", dir_fd=descriptor)


def check_calls():
    cluster = LocalCluster(3)
    remote, local = cluster.add_mount(), cluster.add_mount(options=METRICS_OPTION)
    os.makedirs(remote.path + "/parent/old")
    parent = os.open(local.path + "/parent", os.O_PATH)
    call = StalledCall(revalidate_entry, parent)
    call_until_cached(lambda: os.stat("old", dir_fd=parent))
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
    call.wait_for_success()
    if os.access("old", os.F_OK, dir_fd=parent) or not os.access("new", os.F_OK, dir_fd=parent):
        return "the directory has its old name"


run_test(check_calls)
