"""Another mount renames a directory between the lookup and the removal of an rmdir. The failed rmdir must leave the
directory in the tree, with the file system that is mounted below it.

The trigger needs an older kernel, such as Linux 6.12. With --control, there is no rmdir.
"""
# Properties: seconds=15
import concurrent.futures
import os
import time

from harness import IS_CONTROL, LocalCluster, get_call_result, run_command, run_test, wait_until

ROUND_COUNT = 12


def repeat_rmdir(path):
    while not IS_CONTROL and get_call_result(os.rmdir, path) == "ENOTEMPTY":
        pass


def check_promise():
    cluster = LocalCluster(3)
    first, second = cluster.mount_volume(), cluster.mount_volume()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        for index in range(ROUND_COUNT):
            os.makedirs(f"{first}/job-{index}/scratch")
            run_command("mount", "-t", "tmpfs", "tmpfs", f"{first}/job-{index}/scratch")
            removals = pool.submit(repeat_rmdir, f"{first}/job-{index}")
            time.sleep(0.05)
            os.rename(f"{second}/job-{index}", f"{second}/done-{index}")
            removals.result()
            if not wait_until(lambda path=f"{first}/done-{index}/scratch": os.path.ismount(path), 20):
                return f"the failed rmdir of job-{index} has detached the mount below it"


run_test(check_promise)
