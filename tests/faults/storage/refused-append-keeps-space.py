"""One append exceeds the free space. It may consume only the space of the bytes that it reports.

With --control the append fits.
"""
# Properties: seconds=55 timeout=170
import errno
import os

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, log, require, run_test, wait_until, write_file

TOLERANCE = 12 * MIB


def get_free_bytes(path):
    status = os.statvfs(path)
    return status.f_bavail * status.f_frsize


def check_free_space():
    root = LocalCluster(3, memory="32MiB", capacity="64MiB").mount_volume()
    initial_free_bytes = get_free_bytes(root)
    descriptor = os.open(root + "/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    try:
        count = os.write(descriptor, os.urandom((20 if IS_CONTROL else 64) * MIB))
    except OSError as error:
        require(error.errno == errno.ENOSPC, f"write failed: {error}")
        count = 0
    log(f"count={count}, close gave {get_call_result(os.close, descriptor)}")
    if wait_until(lambda: get_free_bytes(root) >= initial_free_bytes - count - TOLERANCE, 50, 1):
        return None
    status = os.stat(root + "/log")
    return (
        f"the only file has st_size={status.st_size} and st_blocks={status.st_blocks}, but after 50 s "
        f"{get_free_bytes(root) // MIB} of {initial_free_bytes // MIB} MiB are free, and a write of 4 MiB gives "
        f"{get_call_result(write_file, root + '/other', os.urandom(4 * MIB))}"
    )


run_test(check_free_space)
