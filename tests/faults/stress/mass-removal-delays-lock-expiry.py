"""Removes many files of over 1 MiB, and then kills the holder of a lock on another such file.

The control leaves the files in place.
"""
import concurrent.futures
import ctypes
import fcntl
import os
import time

# Properties: seconds=110 cores=2
from harness import IS_CONTROL, MIB, SHOAL, LocalCluster, log, run_command, run_test

FILE_COUNT = 24000
MAX_LOCK_WAIT = 65  # Three times the documented 19 s + 2 s.


def check_promise():
    cluster = LocalCluster(3, capacity="2GiB")
    holder_point = cluster.mount_volume("holder")
    waiter_point = cluster.mount_volume("waiter")
    client = cluster.connect_client()
    content = os.urandom(16384)

    def create_file(index):  # The hole only saves disk space.
        file = ctypes.c_void_p()
        assert client.open(b"/old/%d" % index, os.O_WRONLY | os.O_CREAT, 0o644, ctypes.byref(file)) == 0
        assert client.library.pwrite(file, content, len(content), MIB) == len(content)
        assert client.library.close(file) == 0

    def get_used_mib():
        usage = os.statvfs(waiter_point)
        return (usage.f_blocks - usage.f_bfree) * usage.f_frsize // MIB

    os.mkdir(waiter_point + "/old")
    with concurrent.futures.ThreadPoolExecutor(64) as pool:
        list(pool.map(create_file, range(FILE_COUNT)))
    client.disconnect()
    held = os.open(holder_point + "/database", os.O_WRONLY | os.O_CREAT)
    fcntl.flock(held, fcntl.LOCK_EX)
    os.write(held, os.urandom(2 * MIB))
    os.fsync(held)
    waiting = os.open(waiter_point + "/database", os.O_RDONLY)
    log(f"{FILE_COUNT} files use {get_used_mib()} MiB")
    if not IS_CONTROL:
        run_command(SHOAL, "rm", "-r", waiter_point + "/old")
    time.sleep(25)
    cluster.get_mount("holder").process.kill()
    kill_time = time.monotonic()
    while True:
        wait_time = time.monotonic() - kill_time
        try:
            fcntl.flock(waiting, fcntl.LOCK_EX | fcntl.LOCK_NB)
            log(f"the lock was granted {wait_time:.0f} s after the kill; {get_used_mib()} MiB are in use")
            return []
        except BlockingIOError:
            if wait_time > MAX_LOCK_WAIT:
                return [f"the lock is not granted {wait_time:.0f} s after its holder was killed"]
        time.sleep(1)


run_test(check_promise)
