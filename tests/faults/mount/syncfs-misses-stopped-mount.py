"""syncfs must wait for a stopped mount that has no open file, and fail when it and its watchdog are killed.

With --control the mount resumes instead, and syncfs must succeed.
"""
# Properties: seconds=5 needs=loop linux=6.18
import concurrent.futures
import ctypes
import os
import signal

from harness import IS_CONTROL, LocalCluster, list_children, read_file, require_within, run_test, signal_processes


def check_syncfs():
    mount = LocalCluster(3).add_mount()
    root = os.open(mount.path, os.O_RDONLY)
    process_ids = [*list_children(mount.process_id), mount.process_id]
    signal_processes(process_ids, signal.SIGSTOP)
    require_within(lambda: b"(stopped)" in read_file(f"/proc/{mount.process_id}/status"), 30, "the mount's stop")
    call = concurrent.futures.ThreadPoolExecutor(1).submit(ctypes.CDLL(None).syncfs, root)
    if concurrent.futures.wait([call], timeout=1).done:
        return f"syncfs returned {call.result()} while the mount was stopped"
    signal_processes(process_ids, signal.SIGCONT if IS_CONTROL else signal.SIGKILL)
    result, expected_result = call.result(timeout=60), 0 if IS_CONTROL else -1
    return result != expected_result and f"syncfs has {result=}, but {expected_result=}"


run_test(check_syncfs)
