"""An append that begins on a stopped mount must wait for the current size. The watchdog must find its descriptor
without a search of all processes, which can take seconds on a busy host.

The appending thread has its own descriptor table, which that search omits. With --control it shares the table.
"""
# Properties: seconds=10 timeout=170
import concurrent.futures
import ctypes
import os
import signal
import time

from harness import IS_CONTROL, LocalCluster, get_call_result, read_file, require, run_test, write_file

CLONE_FILES = 0x400


def check_append():
    cluster = LocalCluster(3)
    remote, local = cluster.mount_volume("remote"), cluster.add_mount("local")
    write_file(remote + "/file", b"old")
    appender = concurrent.futures.ThreadPoolExecutor(1)
    if not IS_CONTROL:
        require(appender.submit(ctypes.CDLL(None).unshare, CLONE_FILES).result() == 0, "unshare failed")
    descriptor = appender.submit(os.open, local.path + "/file", os.O_RDWR | os.O_APPEND).result()
    os.kill(local.process_id, signal.SIGSTOP)
    os.waitpid(local.process_id, os.WUNTRACED)
    os.pwrite(os.open(remote + "/file", os.O_WRONLY), b"new", 3)
    time.sleep(3)  # The watchdog takes the inode's lock.
    append = appender.submit(get_call_result, os.write, descriptor, b"+")
    time.sleep(0.5)
    os.kill(local.process_id, signal.SIGCONT)
    result = append.result()
    position = appender.submit(os.lseek, descriptor, 0, os.SEEK_CUR).result()
    content = read_file(remote + "/file")
    return (result, position, content) != ("success", 7, b"oldnew+") and f"{result=} {position=} {content=}"


run_test(check_append)
