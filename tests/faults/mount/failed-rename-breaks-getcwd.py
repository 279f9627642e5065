"""A directory is renamed into one that another mount has removed. The failed rename must leave it in the tree.

With --stalled, the caller gets no CPU for 0.3 s after the reply. With --control, its mount removes the destination.
"""
# Properties: seconds=5 variant=stalled
import os
import sys
import time

from harness import (
    IS_CONTROL,
    LocalCluster,
    get_call_result,
    read_file,
    require,
    run_command,
    run_test,
    wait_until,
)
from harness.stalled_call import StalledCall


def check_failed_rename():
    cluster = LocalCluster(3)
    first, second = cluster.mount_volume(), cluster.mount_volume()
    for name in ("job", "archive", "container/scratch"):
        os.makedirs(f"{first}/{name}")
    run_command("mount", "-t", "tmpfs", "tmpfs", first + "/container/scratch")
    archive = os.open(first + "/archive", os.O_RDONLY)
    os.chdir(first + "/job")
    os.rmdir((first if IS_CONTROL else second) + "/archive")

    def rename_job():
        assert get_call_result(lambda: os.rename(first + "/job", "job", dst_dir_fd=archive)) == "ENOENT"

    if "--stalled" in sys.argv:
        call = StalledCall(rename_job)
        os.write(call.start_writer, b"\n")
        # If the poll misses the short wait for the reply, this is the test without a stall.
        wait_until(lambda: b"fuse_rename" in read_file(f"/proc/{call.process_id}/stack"), 5, 0.0001)
        with call.stall_process():
            time.sleep(0.3)
        call.wait_for_success()
    else:
        rename_job()
    if not wait_until(lambda: get_call_result(os.getcwd) == "success", 40):
        return f"40 s after the failed rename, getcwd gives {get_call_result(os.getcwd)}"

    result = get_call_result(lambda: os.rename(first + "/container", "container", dst_dir_fd=archive))
    require(result in ("ENOENT", "ESTALE"), f"the rename of a mount point's parent gave {result}")
    return not os.path.ismount(first + "/container/scratch") and "the failed rename has detached a mount"


run_test(check_failed_rename)
