"""sendfile must copy a file that another mount has shrunk and extended, although no own thread can lower its size.

The mount is lazily unmounted, and its callers are outside its PID namespace. With --control it stays mounted.
"""
# Properties: seconds=10 timeout=200
import mmap
import os

from harness import IS_CONTROL, LocalCluster, get_call_result, run_command, run_test, write_file

FILE_SIZE = 4 * mmap.PAGESIZE
PREFIX = ["unshare", "-p", "-f", "setpriv", "--bounding-set", "-all,+sys_admin"]


def check_copy():
    cluster = LocalCluster(3)
    local = cluster.mount_volume(prefix=PREFIX)
    write_file(remote_path := cluster.mount_volume() + "/file", b"x" * FILE_SIZE)
    descriptor, output = os.open(local + "/file", os.O_RDWR), os.memfd_create("copy")
    assert os.sendfile(output, descriptor, 0, FILE_SIZE) == FILE_SIZE
    if not IS_CONTROL:
        run_command("umount", "--lazy", local)
    os.truncate(remote_path, 1)
    os.fstat(descriptor)
    os.truncate(remote_path, FILE_SIZE)
    result = get_call_result(os.sendfile, output, descriptor, FILE_SIZE - 1, 1)
    return result != "success" and f"sendfile gave {result}"


run_test(check_copy)
