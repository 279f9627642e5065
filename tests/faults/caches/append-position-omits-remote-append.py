"""The file position after an append must be the end of its data, although another mount's append overtakes it.

With --control, the other append has returned before this one begins.
"""
# Properties: seconds=10 timeout=170
import os
import signal
import threading

from harness import IS_CONTROL, LocalCluster, read_file, require_timing, require_within, run_test


def check_position():
    cluster = LocalCluster(3)
    first, second = cluster.add_mount(), cluster.add_mount()
    flags = os.O_CREAT | os.O_WRONLY | os.O_APPEND
    descriptor, other_descriptor = (os.open(mount.path + "/file", flags) for mount in (first, second))
    if IS_CONTROL:
        os.write(other_descriptor, b"b")
    os.kill(first.process_id, signal.SIGSTOP)
    os.waitpid(first.process_id, os.WUNTRACED)
    thread = threading.Thread(target=os.write, args=(descriptor, b"a"))
    thread.start()
    stack_path = f"/proc/self/task/{thread.native_id}/stack"
    require_within(lambda: b"fuse_" in read_file(stack_path), 60, "the append waits for its mount")
    require_timing(b"request_wait_answer" in read_file(stack_path), "the watchdog has blocked the append")
    if not IS_CONTROL:
        os.write(other_descriptor, b"b")
    os.kill(first.process_id, signal.SIGCONT)
    thread.join()
    require_timing(read_file(second.path + "/file") == b"ba", "the append began after its watch had expired")
    position = os.lseek(descriptor, 0, os.SEEK_CUR)
    return position != 2 and f"the append ended at offset 2, but position={position}"


run_test(check_position)
