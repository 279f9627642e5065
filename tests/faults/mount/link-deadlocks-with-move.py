"""link and rename must return while another mount moves their directory.

--create uses open(O_CREAT) instead of link. --control creates symbolic links.
"""
# Properties: seconds=60 cores=2 variant=create
import glob
import os
import sys
import time

from harness import IS_CONTROL, LocalCluster, get_call_result, read_file, run_test, start_thread, wait_until, write_file

STALL_TIMEOUT = 30


def create_name(source, destination):
    if IS_CONTROL:
        os.symlink(source, destination)
    elif "--create" in sys.argv:
        os.close(os.open(destination, os.O_CREAT | os.O_WRONLY))
    else:
        os.link(source, destination)


def check_progress():
    cluster = LocalCluster(3)
    mount, other = cluster.mount_volume(), cluster.mount_volume()
    os.makedirs(f"{mount}/0/job/output")
    os.mkdir(f"{mount}/1")
    job = f"/proc/self/fd/{os.open(f'{mount}/0/job', os.O_RDONLY)}"
    results = []

    def publish_links(name):
        for _ in range(10**6):
            get_call_result(create_name, f"{job}/{name}", f"{job}/{name}.new")
            get_call_result(os.rename, f"{job}/{name}.new", f"{job}/output/{name}")
            results.append(get_call_result(os.unlink, f"{job}/output/{name}"))

    for name in "abc":
        write_file(f"{job}/{name}", b"")
        start_thread(publish_links, name)
    deadline, index = time.monotonic() + 40, 0
    while time.monotonic() < deadline:
        os.rename(f"{other}/{index % 2}/job", f"{other}/{1 - index % 2}/job")
        index, call_count = index + 1, len(results)
        if not wait_until(lambda: len(results) > call_count + 3, STALL_TIMEOUT, 0.01):
            is_in_link = any(b"vfs_link" in read_file(path) for path in glob.glob("/proc/self/task/*/stack"))
            return f"after move {index}, the calls have stalled for {STALL_TIMEOUT} s; is_in_link={is_in_link}"


run_test(check_progress)
