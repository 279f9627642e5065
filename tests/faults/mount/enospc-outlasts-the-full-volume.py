"""A writer whose writes are buffered fills the volume. Every descriptor of the file must work again once space is free.

With --control: another mount has the file open, so no write is buffered.
"""
import fcntl
import os
import signal
import threading
import time

# Properties: seconds=20 timeout=170
from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, log, require_timing, run_test
from harness.buffering import open_tail
from harness.processes import signal_processes


def start_cluster():
    # No write is buffered with less than 256 MiB free.
    cluster = LocalCluster(3, capacity="350MiB", mount_options="allow_other,write_behind")
    cluster.add_mount("first")
    cluster.add_mount("second")
    return cluster


def require_buffered_write(server_process_ids, writer):
    signal_processes(server_process_ids, signal.SIGSTOP)
    thread = threading.Thread(target=os.write, args=[writer, b"x"])
    thread.start()
    thread.join(1)
    is_buffered = not thread.is_alive()
    signal_processes(server_process_ids, signal.SIGCONT)
    require_timing(is_buffered, "the write waited for the stopped servers")


def check_promise(cluster):
    server_process_ids = [cluster.get_pid(server["name"]) for server in cluster.get_status()["servers"]]
    path, other_path = (mount.path + "/log" for mount in cluster.mounts)
    writer, idle_writer = (os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o644) for _ in range(2))
    if IS_CONTROL:
        os.open(other_path, os.O_RDONLY)
        reader = os.open(path, os.O_RDONLY)
    else:
        open_tail(writer)
        require_buffered_write(server_process_ids, writer)
    assert any(get_call_result(os.write, writer, bytes(MIB // 2)) == "ENOSPC" for _ in range(4000))
    if not IS_CONTROL:
        reader = os.open(path, os.O_RDONLY)  # Any earlier, it would disable buffering.
    log("fsync on the full volume:", get_call_result(os.fsync, writer))
    os.truncate(path, 0)
    time.sleep(10)
    log("available MiB after the truncation:", os.statvfs(path).f_bavail * os.statvfs(path).f_frsize >> 20)
    assert get_call_result(os.write, os.open(path, os.O_WRONLY), b"x") == "success"
    calls = {
        "write, same descriptor": (os.write, writer, b"x"),
        "write, descriptor that has never written": (os.write, idle_writer, b"x"),
        "flock, read-only descriptor": (fcntl.flock, reader, fcntl.LOCK_SH),
        "SEEK_DATA, read-only descriptor": (os.lseek, reader, 0, os.SEEK_DATA),
    }
    results = {label: [get_call_result(*call) for _ in range(3)] for label, call in calls.items()}
    for label, values in results.items():
        log(f"{label}: {values}")
    return any(values[-1] != "success" for values in results.values())


run_test(check_promise, start_cluster())
