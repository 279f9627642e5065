"""An append takes its offset while its mount is stopped, and then waits for a page that sendfile has locked.

Another mount appends before the first one continues. The append must only be delayed.
With --control there is no sendfile.
"""
# Properties: seconds=10 timeout=170
import concurrent.futures
import contextlib
import glob
import os
import signal
import time

from harness import (
    IS_CONTROL,
    LocalCluster,
    get_call_result,
    list_children,
    read_file,
    require,
    require_timing,
    require_within,
    run_test,
    wait_until,
    write_file,
)
from harness.kernel_size import has_size_expired

SYS_REMOVEXATTR = {"x86_64": 197, "aarch64": 14}[os.uname().machine]


def list_system_calls(process_id):
    """Returns the fields of each thread's /proc/PID/syscall."""
    calls = []
    for path in glob.glob(f"/proc/{process_id}/task/*/syscall"):
        with contextlib.suppress(OSError):  # The thread has ended.
            calls.append(read_file(path).decode().split())
    return calls


def wait_until_blocked(descriptor):
    def is_blocked():
        return any(call[1:2] == [hex(descriptor)] for call in list_system_calls("self"))

    require(wait_until(is_blocked, 60, 0.001), f"no call on descriptor={descriptor} is blocked")


def is_watchdog_locking(mount):
    calls = (call for child in list_children(mount.process_id) for call in list_system_calls(child))
    return any(call[0] == str(SYS_REMOVEXATTR) for call in calls)


def check_append():
    cluster = LocalCluster(3)
    paused, remote_path = cluster.add_mount(), cluster.mount_volume() + "/file"
    write_file(paused.path + "/file", b"first ")
    reader, sink = os.open(paused.path + "/file", os.O_RDONLY), os.open("/dev/null", os.O_WRONLY)
    local, remote = (os.open(path, os.O_WRONLY | os.O_APPEND) for path in (paused.path + "/file", remote_path))
    os.write(local, b"second ")
    pool = concurrent.futures.ThreadPoolExecutor(3)

    os.kill(paused.process_id, signal.SIGSTOP)
    if not IS_CONTROL:
        pool.submit(os.sendfile, sink, reader, 0, 4096)
        wait_until_blocked(sink)
    local_append = pool.submit(get_call_result, os.write, local, b"local ")
    wait_until_blocked(local)
    remote_append = pool.submit(os.write, remote, b"remote ")
    require_within(lambda: is_watchdog_locking(paused), 60, "the watchdog waits for the inode's lock")
    time.sleep(0.1)
    is_lock_early = not has_size_expired(reader)
    remote_append.result()
    require_within(lambda: has_size_expired(reader), 60, "the watchdog has raised the size")
    os.kill(paused.process_id, signal.SIGCONT)

    if (result := local_append.result()) != "success":
        require_timing(is_lock_early, "the size expired before the watchdog requested the lock")
        return f"the append failed with {result}"
    content = read_file(remote_path)
    return content != b"first second remote local " and f"content={content}"


run_test(check_append)
