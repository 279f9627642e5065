"""The gateways' preloaded library must let a listing end normally if another mount has removed the directory.

With --control, the directory stays.
"""
# Properties: seconds=10
import os
import sys

from gateway import mount_gateway_volume, prepare_host
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, run_command, run_test


def check_promise():
    cluster = LocalCluster(3)
    local, remote = mount_gateway_volume(cluster), cluster.mount_volume()
    prepare_host(local, "/mnt/shoal")
    os.mkdir(remote + "/scratch")
    descriptor = os.open(local + "/scratch", os.O_RDONLY)
    if not IS_CONTROL:
        os.rmdir(remote + "/scratch")
    # fdopendir would fail in its fstat, so the program replaces the descriptor of another directory's stream.
    program = f"""
import ctypes, os
libc = ctypes.CDLL(None)
libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p
stream = ctypes.c_void_p(libc.opendir(b"/"))
os.dup2({descriptor}, libc.dirfd(stream))
while libc.readdir(stream): pass
"""
    command = ["env", f"LD_PRELOAD={TEST_DIRECTORY}/check_listing.so", sys.executable, "-c", program]
    result = run_command(*command, pass_fds=[descriptor], check=False)
    return result.returncode != 0 and f"the listing exited with {result.returncode}: {result.stderr}"


run_test(check_promise)
