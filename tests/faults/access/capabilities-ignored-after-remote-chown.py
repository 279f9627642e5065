"""Root of a user namespace creates a file on one mount, gives it away on another, and then calls chmod on the first.

With --control all three calls use one mount.
"""
import ctypes
import os
import signal
import time

# Properties: seconds=10
from harness import IS_CONTROL, LocalCluster, run_test, write_file

CLONE_NEWUSER = 0x10000000


def test_chmod():
    cluster = LocalCluster(3)
    first, second = (cluster.mount_volume(name, "allow_other") for name in ("first", "second"))
    os.chown(first, 100000, 100000)
    if (child := os.fork()) == 0:
        assert ctypes.CDLL(None).unshare(CLONE_NEWUSER) == 0
        os.kill(os.getpid(), signal.SIGSTOP)
        os.setgid(0)
        os.setuid(0)
        write_file(first + "/file", b"content")
        os.chown((first if IS_CONTROL else second) + "/file", 1000, 1000)
        time.sleep(4)
        try:
            os.chmod(first + "/file", 0o600)
        except PermissionError:
            os._exit(1)
        os._exit(0)
    assert os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1])
    for name in ("uid_map", "gid_map"):
        write_file(f"/proc/{child}/{name}", b"0 100000 65536")
    os.kill(child, signal.SIGCONT)
    exit_code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    assert exit_code in (0, 1)
    return exit_code and "chmod by path gave EPERM to a caller with CAP_FOWNER, 4 s after the chown"


run_test(test_chmod)
