"""A rename from outside the mount's pid namespace must return while its directory moves.

--control shares the namespace.
"""
# Properties: seconds=45 cores=2
import os
import time

from harness import IS_CONTROL, LocalCluster, get_call_result, run_test, start_thread, wait_until, write_file

PREFIX = [] if IS_CONTROL else ["unshare", "-p", "-f", "--kill-child"]
STALL_TIMEOUT = 30


def check_progress():
    cluster = LocalCluster(3)
    mount, other = cluster.mount_volume(prefix=PREFIX), cluster.mount_volume()
    write_file(f"{other}/0/job/file", b"")
    os.mkdir(f"{other}/0/job/output")
    os.mkdir(f"{other}/1")
    job, results = os.open(f"{mount}/0/job", os.O_PATH), []

    def rename_files():
        for _ in range(10**6):
            for names in (("file", "output/file"), ("output/file", "file")):
                results.append(get_call_result(lambda: os.rename(*names, src_dir_fd=job, dst_dir_fd=job)))

    def poll_root():
        for _ in range(10**7):
            os.stat(mount)

    for function in (rename_files, poll_root, poll_root):
        start_thread(function)
    for index in range(30):
        time.sleep(0.05)
        os.rename(f"{other}/{index % 2}/job", f"{other}/{1 - index % 2}/job")
        call_count = len(results)
        if not wait_until(lambda: len(results) > call_count + 2, STALL_TIMEOUT, 0.01):
            return f"after move {index + 1}, rename has not returned for {STALL_TIMEOUT} s"


run_test(check_progress)
