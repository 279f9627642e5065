"""On a full set, a mapping stores to the partial last page of each of many small files.

With --control it stores to their first page.
"""
# Properties: seconds=30
import mmap
import os

from harness import IS_CONTROL, LocalCluster, get_call_result, require, run_test
from harness.full_set import fill_set

FILE_COUNT = 2500
FILE_SIZE = 7400
STORE_OFFSET = 0 if IS_CONTROL else 5000


def check_stores():
    cluster = LocalCluster(3, capacity="512MiB")
    mount, client = cluster.add_mount(), cluster.connect_client()
    paths = [f"/small-{index}" for index in range(FILE_COUNT)]
    require(not any(client.publish_file(path, b"\1" * FILE_SIZE) for path in paths), "a publish failed")
    fill_set(client)
    for path in paths:
        descriptor = os.open(mount.path + path, os.O_RDWR)
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[STORE_OFFSET] = 2
            result = get_call_result(mapping.flush)
        get_call_result(os.close, descriptor)
        saved_value = client.read_file(path)[STORE_OFFSET]
        if result != "success" or saved_value != 2:
            return f"msync of {path} gave {result}, and {saved_value=}"


run_test(check_stores)
