"""One mount sets a mapped file's mtime while its holder is paused. Another sees that time, and touches the file.

If the call waits for the holder before it takes effect, the holder is resumed first.
With --control, the first call has returned before the touch.
"""
# Properties: seconds=10 timeout=170
import concurrent.futures
import mmap
import os
import signal

from harness import IS_CONTROL, LocalCluster, require, require_within, run_test, wait_until, write_file

OLD_TIME = 1_500_000_000


def check_modification_time():
    cluster = LocalCluster(3)
    holder, first, second = [cluster.add_mount() for _ in range(3)]
    path = second.path + "/table"
    write_file(holder.path + "/table", b"old")
    mapping = mmap.mmap(os.open(holder.path + "/table", os.O_RDWR), 3)
    require(mapping[:] == b"old", "the mapping has the wrong content")
    if not IS_CONTROL:
        os.kill(holder.process_id, signal.SIGSTOP)
    call = concurrent.futures.ThreadPoolExecutor(1).submit(os.utime, first.path + "/table", (OLD_TIME, OLD_TIME))
    if IS_CONTROL:
        call.result(60)
    if not wait_until(lambda: os.stat(path).st_mtime == OLD_TIME, 3):
        os.kill(holder.process_id, signal.SIGCONT)
    require_within(lambda: os.stat(path).st_mtime == OLD_TIME, 60, "the first change is visible")
    os.utime(path)
    expected_time = os.stat(path).st_mtime
    require(expected_time > OLD_TIME, "the touch had no effect")
    os.kill(holder.process_id, signal.SIGCONT)
    call.result(60)
    final_time = os.stat(path).st_mtime
    return final_time != expected_time and f"the mtime was {OLD_TIME}, then {expected_time}, and then {final_time}"


run_test(check_modification_time)
