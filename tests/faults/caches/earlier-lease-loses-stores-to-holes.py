"""A set fills while a sparse file is in use through a mapping. Stores to further holes must raise SIGBUS or be saved.

They must succeed once space has returned. With --control, the set is not filled.
"""
# Properties: seconds=25
import mmap
import os
import signal

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, require, run_test
from harness.full_set import fill_set
from harness.mappings import store_in_child

SIZE = 8 * MIB  # Exceeds the reserve.
OFFSET = 16 * MIB  # Exceeds the read-ahead of the first page fault.


def check_stores():
    cluster = LocalCluster(3, memory="32MiB", capacity="64MiB")
    root, client = cluster.mount_volume(), cluster.connect_client()
    descriptor = os.open(root + "/file", os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, OFFSET + SIZE)
    mapping, content = mmap.mmap(descriptor, 0), os.urandom(SIZE)
    mapping[0] = 1
    if not IS_CONTROL:
        fill_set(client)

    def check_content(exit_code, expected):
        result, saved = get_call_result(mapping.flush), client.read_file("/file", OFFSET + SIZE)
        if result != "success" or saved != b"\1".ljust(OFFSET, b"\0") + expected:
            return f"the file lacks the expected stores: {exit_code=} msync={result}"

    exit_code = store_in_child(mapping, content, OFFSET)
    if violation := check_content(exit_code, bytes(SIZE) if exit_code == -signal.SIGBUS else content):
        return violation
    for name in os.listdir(root):
        require(name == "file" or client.unlink("/" + name) == 0, f"shoal_unlink of /{name} failed")
    return check_content(store_in_child(mapping, content, OFFSET), content)


run_test(check_stores)
