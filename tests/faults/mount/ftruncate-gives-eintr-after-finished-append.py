"""ftruncate must undo another mount's finished append. --control lets the mount trace its caller."""
# Properties: seconds=10
import ctypes
import errno
import os

from harness import IS_CONTROL, LocalCluster, run_test, write_file

PREFIX = [] if IS_CONTROL else ["setpriv", "--bounding-set", "-sys_ptrace"]
LIBC = ctypes.CDLL(None, use_errno=True)  # os.ftruncate repeats the call after EINTR.


def check_truncations():
    cluster = LocalCluster(3)
    mount, other = cluster.mount_volume(prefix=PREFIX), cluster.mount_volume()
    for index in range(200):
        write_file(f"{mount}/{index}", b"x" * 300)
        file, other_file = (os.open(f"{path}/{index}", os.O_WRONLY) for path in (mount, other))
        os.truncate(f"{mount}/{index}", 300)
        os.ftruncate(other_file, 200)
        os.pwrite(other_file, b"y" * 50, 200)
        if LIBC.ftruncate(file, ctypes.c_long(200)) != 0:
            return f"ftruncate of file {index} gives {errno.errorcode[ctypes.get_errno()]}"
        os.close(file)
        os.close(other_file)


run_test(check_truncations)
