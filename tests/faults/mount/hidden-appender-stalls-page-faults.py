"""A truncation overtakes an append from outside the mount's PID namespace. A page fault on the last page must succeed.

The fault is that of a second append, whose buffer is a mapping of the file. So it holds the inode's lock meanwhile.
With --control the mount shares the callers' PID namespace. With --own-proc it has its own /proc.
"""
# Properties: seconds=5 timeout=150 variant=own-proc
import mmap
import os
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import (
    IS_CONTROL,
    TEST_DIRECTORY,
    LocalCluster,
    get_call_result,
    read_file,
    require_within,
    run_command,
    run_test,
    write_file,
)

INITIAL_SIZE, TRUNCATED_SIZE, APPEND_LENGTH = 100_000, 1000, 100


def map_file(path):
    return mmap.mmap(os.open(path, os.O_RDONLY), APPEND_LENGTH, prot=mmap.PROT_READ)


def start_blocked_write(descriptor, mapping, kernel_function):
    """Returns a future of the call's result, once it sleeps in `kernel_function`."""
    pool = ThreadPoolExecutor(1)
    stack_path = f"/proc/{pool.submit(threading.get_native_id).result()}/stack"
    call = pool.submit(get_call_result, os.write, descriptor, mapping)
    require_within(lambda: kernel_function in read_file(stack_path), 60, f"the write sleeps in {kernel_function}")
    return call


def check_page_fault():
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    if prefix and "--own-proc" in sys.argv:
        prefix += ["--mount-proc", "--propagation=unchanged"]
        run_command("mount", "--bind", TEST_DIRECTORY, TEST_DIRECTORY)
        run_command("mount", "--make-shared", TEST_DIRECTORY)
    cluster = LocalCluster(3)
    local, remote, source_mount = cluster.mount_volume(prefix=prefix), cluster.mount_volume(), cluster.add_mount()
    write_file(f"{remote}/log", b"x" * INITIAL_SIZE)
    write_file(f"{remote}/source", b"y" * INITIAL_SIZE)
    source_mapping, log_mapping = map_file(f"{source_mount.path}/source"), map_file(f"{local}/log")
    descriptors = [os.open(f"{local}/log", os.O_WRONLY | os.O_APPEND) for _ in range(2)]

    # The first append takes the inode's lock and its offset, and then waits for its buffer.
    os.kill(source_mount.process_id, signal.SIGSTOP)
    calls = [start_blocked_write(descriptors[0], source_mapping, b"filemap_fault")]
    calls.append(start_blocked_write(descriptors[1], log_mapping, b"fuse_"))
    os.truncate(f"{remote}/log", TRUNCATED_SIZE)
    os.kill(source_mount.process_id, signal.SIGCONT)

    results = [call.result() for call in calls]
    if results != ["success"] * 2:
        return f"an append failed: results={results}"
    content = read_file(f"{remote}/log")
    expected_content = b"x" * TRUNCATED_SIZE + b"y" * APPEND_LENGTH + b"x" * APPEND_LENGTH
    return content != expected_content and f"wrong content: length={len(content)}, tail={content[-2 * APPEND_LENGTH:]}"


run_test(check_page_fault)
