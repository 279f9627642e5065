"""The watchdog of a stopped mount answers the writeback of its modified pages. The mount must still save them, and
the calls that began meanwhile must see them.

With --killed the mount is killed instead of resumed, and syncfs and msync must fail.
"""
# Properties: seconds=15 timeout=170 linux=6.18 needs=loop variant=killed
import concurrent.futures
import ctypes
import mmap
import os
import signal
import sys
import time

from harness import LocalCluster, get_call_result, read_file, require, require_timing, require_within, run_test
from harness.page_cache import count_pages

FILE_SIZE = 64 * mmap.PAGESIZE
STORED_CONTENT = b"s" * FILE_SIZE
libc = ctypes.CDLL(None)


class MappedFile:
    def __init__(self, mount_point, remote_mount_point, name):
        self.remote_path = f"{remote_mount_point}/{name}"
        self.descriptor = os.open(f"{mount_point}/{name}", os.O_CREAT | os.O_RDWR, 0o644)
        os.ftruncate(self.descriptor, FILE_SIZE)
        self.mapping = mmap.mmap(self.descriptor, FILE_SIZE)
        self.mapping[:] = STORED_CONTENT


def check_read(file):
    return os.pread(file.descriptor, FILE_SIZE, 0) == STORED_CONTENT


def check_sendfile(file):
    copy = os.memfd_create("copy")
    os.sendfile(copy, file.descriptor, 0, FILE_SIZE)
    return os.pread(copy, FILE_SIZE, 0) == STORED_CONTENT


def check_write(file):
    os.pwrite(file.descriptor, b"w" * FILE_SIZE, 0)
    return read_file(file.remote_path) == b"w" * FILE_SIZE


def check_truncation(file):
    os.ftruncate(file.descriptor, 0)
    os.ftruncate(file.descriptor, FILE_SIZE)
    return read_file(file.remote_path) == bytes(FILE_SIZE)


def check_fsync(file):
    os.fsync(file.descriptor)
    return read_file(file.remote_path) == STORED_CONTENT


def list_violations():
    cluster = LocalCluster(3)
    remote, local = cluster.mount_volume("remote"), cluster.add_mount("local")
    checks = (check_read, check_sendfile, check_write, check_truncation, check_fsync)
    files = [MappedFile(local.path, remote, check.__name__) for check in checks]
    os.kill(local.process_id, signal.SIGSTOP)
    os.waitpid(local.process_id, os.WUNTRACED)
    page_counts = [count_pages(file.descriptor) for file in files]
    require_timing(all(pages.dirty + pages.writeback != 0 for pages in page_counts), "the stores were already saved")
    require_within(lambda: all(count_pages(file.descriptor).cached == 0 for file in files), 60, "the pages are removed")
    if "--killed" in sys.argv:
        os.kill(local.process_id, signal.SIGKILL)
        is_synced = libc.syncfs(files[0].descriptor) == 0 or get_call_result(files[1].mapping.flush) == "success"
        return is_synced and "syncfs or msync succeeded although the stores are lost"
    with concurrent.futures.ThreadPoolExecutor(len(checks)) as pool:
        results = [pool.submit(check, file) for check, file in zip(checks, files)]
        time.sleep(0.5)
        is_answered = any(result.done() for result in results)
        os.kill(local.process_id, signal.SIGCONT)
    require(not is_answered, "a call returned while the mount was stopped")
    return [f"{check.__name__} found other content" for check, result in zip(checks, results) if not result.result()]


run_test(list_violations)
