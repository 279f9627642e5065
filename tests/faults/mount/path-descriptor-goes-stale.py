"""A file that only an O_PATH descriptor holds must outlast the removal of its name. With --control, it is open."""
# Properties: seconds=45 timeout=170
import os

from harness import IS_CONTROL, LocalCluster, get_call_result, read_file, run_test, wait_until, write_file


def check_descriptor():
    path = LocalCluster(3).mount_volume() + "/file"
    write_file(path, b"content")
    descriptor = os.open(path, os.O_RDONLY if IS_CONTROL else os.O_PATH)
    os.unlink(path)
    link_path = f"/proc/self/fd/{descriptor}"
    wait_until(lambda: get_call_result(os.listxattr, link_path) != "success", 90, 1)  # An open would hold the file.
    result = get_call_result(read_file, link_path)
    return result != "success" and f"reading the file gave {result}"


run_test(check_descriptor)
