"""pwritev2 with RWF_NOAPPEND at the end of a file must fail or write at its offset, beside another mount's append.

The mount may not trace the caller. With --control it keeps CAP_SYS_PTRACE.
"""
# Properties: seconds=10 timeout=170 linux=6.9
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, LocalCluster, read_file, require_timing, require_within, run_test
from harness.kernel_size import has_size_expired

RWF_NOAPPEND = 0x20


def check_offset():
    cluster = LocalCluster(3)
    first = cluster.add_mount(prefix=[] if IS_CONTROL else ["setpriv", "--bounding-set", "-sys_ptrace"])
    second = cluster.add_mount()
    flags = os.O_CREAT | os.O_WRONLY | os.O_APPEND
    descriptor, other_descriptor = (os.open(mount.path + "/file", flags) for mount in (first, second))
    executor = ThreadPoolExecutor(1)
    stack_path = f"/proc/self/task/{executor.submit(threading.get_native_id).result()}/stack"
    os.kill(first.process_id, signal.SIGSTOP)
    os.waitpid(first.process_id, os.WUNTRACED)
    write = executor.submit(os.pwritev, descriptor, [b"a"], 0, RWF_NOAPPEND)
    require_within(lambda: b"fuse_" in read_file(stack_path), 60, "the write waits for its mount")
    require_timing(b"request_wait_answer" in read_file(stack_path), "the watchdog has blocked the write")
    require_timing(not has_size_expired(descriptor), "the watch may have expired before the write")
    os.write(other_descriptor, b"bb")
    os.kill(first.process_id, signal.SIGCONT)
    if write.exception():
        return None
    content = read_file(second.path + "/file")
    return content != b"ab" and f"the write at offset=0 succeeded, but {content=}"


run_test(check_offset)
