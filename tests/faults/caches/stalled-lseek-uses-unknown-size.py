"""lseek(SEEK_END) must not wait for a page after its reply, since the watchdog can raise the size meanwhile.

The reply has a new modification time, for which the caller would remove the file's pages. It would wait for one whose
READ waits for a cut-off lease holder. With --control, the caller's mount is not cut off.
"""
# Properties: seconds=20 timeout=170 linux=6.16
import mmap
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, LocalCluster, read_file, require_timing, require_within, run_test
from harness.kernel_size import has_size_expired

SIZE = 4096


def start_call(kernel_function, function, *arguments):
    """Returns a future once the call has returned, or waits in `kernel_function`."""
    executor = ThreadPoolExecutor(1)
    stack_path = f"/proc/self/task/{executor.submit(threading.get_native_id).result()}/stack"
    future = executor.submit(function, *arguments)
    description = f"{function.__name__} returns or waits in {kernel_function}"
    require_within(lambda: future.done() or kernel_function in read_file(stack_path), 60, description)
    return future


def check_position():
    cluster = LocalCluster(3, mount_options="allow_other")
    holder, toucher = cluster.add_mount(), cluster.add_mount()
    reader = cluster.add_mount(config=cluster.write_client_config("8s"))
    output = os.open(holder.path + "/file", os.O_CREAT | os.O_RDWR)
    os.link(holder.path + "/file", holder.path + "/link")  # The kernel applies a stat reply of such a file.
    os.ftruncate(output, SIZE)
    mapping = mmap.mmap(output, SIZE)
    assert mapping[0] == 0
    descriptor = os.open(reader.path + "/file", os.O_RDONLY)
    holder.start_partition()
    copy = start_call(b"filemap_splice_read", os.sendfile, os.memfd_create("copy"), descriptor, 0, 1)
    os.utime(toucher.path + "/file")  # An explicit time would wait for the holder, and fence it.
    seek = start_call(b"invalidate_inode_pages2", os.lseek, descriptor, 0, os.SEEK_END)
    require_timing(not copy.done(), "sendfile did not keep the page locked")
    is_reader_partitioned = not IS_CONTROL and not seek.done()
    if is_reader_partitioned:
        reader.start_partition()
        require_within(lambda: has_size_expired(descriptor), 60, "the watchdog has raised the size")
        require_timing(not seek.done(), "lseek returned before the watch expired")
    error = seek.exception()
    holder.end_partition()
    if error:
        return not is_reader_partitioned and f"lseek failed on a connected mount: {error}"
    return seek.result() != SIZE and f"lseek gave position={seek.result()} for size={SIZE}"


run_test(check_position)
