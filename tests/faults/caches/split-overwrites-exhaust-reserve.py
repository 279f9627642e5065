"""On a full set, files of 64 KiB are overwritten through mappings, with one msync for each half.

No blob keeps dead bytes. A later overwrite of 1 MiB must be saved. With --control, one msync saves both halves.
"""
# Properties: seconds=60 cores=2
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, log, publish_files, run_test
from harness.full_set import fill_set

FILE_SIZE = 64 * 1024
PATHS = [f"/file{index}" for index in range(1500)]


def check_stores():
    cluster = LocalCluster(3, capacity="512MiB")
    root, client = cluster.mount_volume(), cluster.connect_client()
    list(ThreadPoolExecutor(8).map(lambda path: publish_files(client, [path], FILE_SIZE), PATHS))
    fill_set(client)

    def overwrite_file(path, size, step_size):
        descriptor = os.open(root + path, os.O_RDWR)
        mapping = mmap.mmap(descriptor, size)
        os.close(descriptor)
        for offset in range(0, size, step_size):
            mapping[offset:offset + step_size] = content = os.urandom(step_size)
            if (result := get_call_result(mapping.flush)) != "success":
                is_saved = client.read_file(path)[offset:offset + step_size] == content
                return f"msync of {path} gave {result}: is_saved={is_saved}"

    deadline = time.monotonic() + 25
    for path in PATHS:
        if violation := overwrite_file(path, FILE_SIZE, FILE_SIZE if IS_CONTROL else FILE_SIZE // 2):
            return violation
        if time.monotonic() > deadline:
            break
    log(f"last overwritten path={path}")
    time.sleep(10)
    return overwrite_file("/large0", MIB, MIB)


run_test(check_stores)
