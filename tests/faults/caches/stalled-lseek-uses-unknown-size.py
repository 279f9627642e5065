"""lseek(SEEK_END) must give the size or fail, although its caller stalls after the reply until the watch expires.

The reply has a new modification time, so the caller removes the file's pages. It waits for one whose READ waits for
a cut-off lease holder. With --control, the caller's mount is not cut off.
"""
# Properties: seconds=20 timeout=170 linux=6.16
import mmap
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, LocalCluster, read_file, require_timing, require_within, run_test, wait_until
from harness.kernel_size import has_size_expired

SIZE = 4096


def start_blocked_call(kernel_function, function, *arguments):
    executor = ThreadPoolExecutor(1)
    stack_path = f"/proc/self/task/{executor.submit(threading.get_native_id).result()}/stack"
    future = executor.submit(function, *arguments)
    wait_until(lambda: future.done() or kernel_function in read_file(stack_path), 60)
    require_timing(not future.done(), f"{function.__name__} did not wait in {kernel_function}")
    return future


def check_position():
    cluster = LocalCluster(3, mount_options="allow_other")
    holder, toucher = cluster.add_mount(), cluster.add_mount()
    reader = cluster.add_mount(config=cluster.write_client_config("8s"))
    output = os.open(holder.path + "/file", os.O_CREAT | os.O_RDWR)
    os.link(holder.path + "/file", holder.path + "/link")  # The kernel would discard the reply for a single name.
    os.ftruncate(output, SIZE)
    mapping = mmap.mmap(output, SIZE)
    assert mapping[0] == 0
    descriptor = os.open(reader.path + "/file", os.O_RDONLY)
    holder.start_partition()
    start_blocked_call(b"filemap_splice_read", os.sendfile, os.memfd_create("copy"), descriptor, 0, 1)
    os.utime(toucher.path + "/file")  # An explicit time would wait for the holder, and fence it.
    seek = start_blocked_call(b"invalidate_inode_pages2", os.lseek, descriptor, 0, os.SEEK_END)
    if not IS_CONTROL:
        reader.start_partition()
        require_within(lambda: has_size_expired(descriptor), 60, "the watchdog has raised the size")
        require_timing(not seek.done(), "lseek returned before the watch expired")
    error = seek.exception()
    holder.end_partition()
    return not error and seek.result() != SIZE and f"lseek gave position={seek.result()} for size={SIZE}"


run_test(check_position)
