"""A partitioned mount has 100 idle files open for writing, and its watchdog can start 64 threads.

Another mount then overwrites and extends a different file, which the first has mapped. No load may give the old
bytes, and sendfile must not end at the old size. Large stacks and RLIMIT_AS limit the threads.
With --control the 100 files are open for reading.
"""
# Properties: seconds=20 timeout=120
import ctypes
import mmap
import os
import time

from harness import (
    IS_CONTROL, LocalCluster, list_children, log, read_status_field, run_command, run_test,
    start_thread, wait_until, write_file
)

STACK_SIZE, HEAP_SIZE, SPARE_THREAD_COUNT = 4 << 30, 3 << 30, 64


def check_promise():
    cluster = LocalCluster(3)
    limited = cluster.add_mount(options="allow_other", prefix=["prlimit", f"--stack={STACK_SIZE}"])
    healthy = cluster.mount_volume()
    for name in ["mapped", "copied", *range(100)]:
        write_file(f"{healthy}/{name}", b"o" * 4096)
    watchdog_id = list_children(limited.process_id)[0]
    size = (read_status_field(watchdog_id, "VmSize") << 10) + SPARE_THREAD_COUNT * STACK_SIZE + HEAP_SIZE
    run_command("prlimit", "--pid", watchdog_id, f"--as={size}:", group=limited.group_id)
    mapping = mmap.mmap(os.open(limited.path + "/mapped", os.O_RDONLY), 4096, mmap.MAP_PRIVATE)
    copied = os.open(limited.path + "/copied", os.O_RDONLY)
    time.sleep(3)
    for index in range(100):
        os.open(f"{limited.path}/{index}", os.O_RDONLY if IS_CONTROL else os.O_WRONLY)
    log("before the partition:", mapping[:3])
    limited.start_partition()
    for name in ("mapped", "copied"):
        os.pwrite(os.open(f"{healthy}/{name}", os.O_WRONLY), b"n" * 8192, 0)
    time.sleep(3)
    log("watchdog threads:", read_status_field(watchdog_id, "Threads"))
    results, buffer = [], ctypes.create_string_buffer(3)

    def load_bytes():
        ctypes.memmove(buffer, ctypes.addressof(ctypes.c_char.from_buffer(mapping)), 3)
        results.append(f"a load gave {buffer.raw}, expected b'nnn'")

    def copy_tail():
        count = os.sendfile(os.open("/dev/null", os.O_WRONLY), copied, 4096, 4096)
        results.append(f"sendfile at offset 4096 gave {count} bytes, expected 4096")

    start_thread(load_bytes)
    start_thread(copy_tail)
    wait_until(lambda: len(results) == 2, 3)
    return list(results)


run_test(check_promise)
