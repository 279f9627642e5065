"""A direct read from a stalled disk has pinned a page of a shared mapping, whose mount is then stopped for 10 s. The
read ends before the mount resumes, and the mapping and the file must have its bytes. Meanwhile a load of another
page waits for the mount, so that the watchdog keeps reading the kernel's requests.

The disk is a loop device whose file is on another stopped mount. With --control the mapping's mount is not stopped.
"""
# Properties: seconds=20 timeout=170 linux=6.16 needs=loop
import concurrent.futures
import mmap
import os
import signal
import subprocess
import threading
import time

from harness import IS_CONTROL, LocalCluster, read_file, require_timing, require_within, run_test, write_file
from harness.page_cache import count_pages

DISK_CONTENT = b"n" * mmap.PAGESIZE
FILE_SIZE = 32 << 20


def open_loop_device(path):
    """The device is detached when the descriptor is closed."""
    device_path = subprocess.check_output(["losetup", "--find", "--show", "--direct-io=on", path], text=True).strip()
    descriptor = os.open(device_path, os.O_RDONLY | os.O_DIRECT)
    subprocess.run(["losetup", "--detach", device_path], check=True)
    return descriptor


def check_buffer():
    cluster = LocalCluster(3)
    holder, source = cluster.add_mount("holder"), cluster.add_mount("source")
    write_file(source.path + "/disk", DISK_CONTENT)
    disk_descriptor = open_loop_device(source.path + "/disk")
    descriptor = os.open(holder.path + "/buffer", os.O_CREAT | os.O_RDWR, 0o644)
    os.ftruncate(descriptor, FILE_SIZE)
    mapping = mmap.mmap(descriptor, FILE_SIZE)
    buffer, last_byte = memoryview(mapping)[: len(DISK_CONTENT)], memoryview(mapping)[-1:]
    pool, load_pool = concurrent.futures.ThreadPoolExecutor(1), concurrent.futures.ThreadPoolExecutor(1)
    stack_path = f"/proc/self/task/{pool.submit(threading.get_native_id).result()}/stack"
    os.kill(source.process_id, signal.SIGSTOP)
    os.waitpid(source.process_id, os.WUNTRACED)
    read = pool.submit(os.preadv, disk_descriptor, [buffer], 0)
    require_within(lambda: b"bio_" in read_file(stack_path), 60, "the read waits for the disk")
    if not IS_CONTROL:
        os.kill(holder.process_id, signal.SIGSTOP)
        os.waitpid(holder.process_id, os.WUNTRACED)
        pages = count_pages(descriptor)
        require_timing(pages.dirty + pages.writeback != 0, "the page was already saved")
        load_pool.submit(os.write, os.pipe()[1], last_byte)
        time.sleep(10)
    os.kill(source.process_id, signal.SIGCONT)
    concurrent.futures.wait([read], timeout=3)
    os.kill(holder.process_id, signal.SIGCONT)
    read_size = read.result()
    os.close(disk_descriptor)
    mapping.flush()
    contents = (bytes(buffer), read_file(source.path + "/buffer")[: len(DISK_CONTENT)])
    return contents != (DISK_CONTENT, DISK_CONTENT) and (
        f"the read's bytes are lost: {read_size=} (mapping, file)={[content[:3] for content in contents]}"
    )


run_test(check_buffer)
