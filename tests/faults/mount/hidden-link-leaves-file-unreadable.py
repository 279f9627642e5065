"""A mount links a file into its root after another mount has shrunk it. That mount then appends, and the first reads.

The first mount has its own PID namespace, except with --control.
"""
# Properties: seconds=10
import os

from harness import IS_CONTROL, LocalCluster, get_call_result, run_test, write_file


def check_sendfile():
    cluster = LocalCluster(3)
    local = cluster.mount_volume(prefix=[] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"])
    remote_path = cluster.mount_volume() + "/directory/file"
    write_file(remote_path, b"x" * 20000)
    os.stat(local + "/directory/file")
    with open(remote_path, "wb") as file:
        file.write(b"y" * 100)
    os.link(local + "/directory/file", local + "/link")
    with open(remote_path, "ab") as file:
        file.write(b"y" * 9900)
    result = get_call_result(os.sendfile, os.memfd_create("output"), os.open(local + "/link", os.O_RDONLY), 0, 10000)
    return result != "success" and f"sendfile gave {result}"


run_test(check_sendfile)
