"""A page fault waits for another mount while a syncfs disarms the barrier, which cannot be armed again at that time.

A store after that fault must be saved by the next syncfs, during which the mount is paused. It is out of descriptors
during the first syncfs. With --control, it is not.
"""
# Properties: seconds=20
import ctypes
import mmap
import os
import resource
import select
import signal
import time

from harness import IS_CONTROL, LocalCluster, read_file, require, require_timing, require_within, run_test, write_file

LIBC = ctypes.CDLL(None)


def check_promise():
    cluster = LocalCluster(3)
    holder, mount = cluster.add_mount(), cluster.add_mount(options="sync_barrier")
    write_file(holder.path + "/file", bytes(mmap.PAGESIZE))
    descriptor, root = os.open(mount.path + "/file", os.O_RDWR), os.open(mount.path, os.O_RDONLY)
    mapping = mmap.mmap(descriptor, mmap.PAGESIZE)
    held_mapping = mmap.mmap(os.open(holder.path + "/file", os.O_RDWR), mmap.PAGESIZE)
    require(held_mapping[0] == 0, "the mapping has wrong content")
    os.kill(holder.process_id, signal.SIGSTOP)
    os.waitid(os.P_PID, holder.process_id, os.WSTOPPED)
    result_reader, result_writer = os.pipe()
    if (child_id := os.fork()) == 0:
        value = mapping[0]
        os.kill(mount.process_id, signal.SIGSTOP)
        mapping[0] = value + 1
        os.write(result_writer, b"%d" % LIBC.syncfs(root))
        os._exit(0)
    os.close(result_writer)

    def is_in_page_fault():
        return b"filemap_fault" in read_file(f"/proc/{child_id}/stack")

    require_within(is_in_page_fault, 10, "the page fault waits")
    time.sleep(0.5)
    limits = resource.prlimit(mount.process_id, resource.RLIMIT_NOFILE)
    if not IS_CONTROL:
        resource.prlimit(mount.process_id, resource.RLIMIT_NOFILE, (0, limits[1]))
    require(LIBC.syncfs(root) == 0, "the first syncfs failed")
    resource.prlimit(mount.process_id, resource.RLIMIT_NOFILE, limits)
    time.sleep(1.5)  # The mount tries to arm the barrier only once a second.
    require_timing(is_in_page_fault(), "the page fault has ended before the holder resumed")
    os.kill(holder.process_id, signal.SIGCONT)
    os.waitid(os.P_PID, mount.process_id, os.WSTOPPED)
    if not select.select([result_reader], [], [], 1)[0]:
        os.kill(mount.process_id, signal.SIGCONT)
    if (result := os.read(result_reader, 8)) != b"0":
        return f"the store or its syncfs failed with {result=}"
    os.kill(mount.process_id, signal.SIGKILL)
    value = read_file(cluster.mount_volume() + "/file")[0]
    return value != 1 and f"syncfs succeeded after a store of 1, but the file has {value=}"


run_test(check_promise)
