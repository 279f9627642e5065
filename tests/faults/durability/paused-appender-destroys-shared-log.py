"""A pause of one appender must not make a shared file unreadable, if that appender has neither created nor emptied it.

A third mount has created the empty file, as `: > all.txt` does before jobs that run `program >> all.txt`. With
--control, the file starts with a header.
"""
# Properties: seconds=25
import os
import signal

from harness import IS_CONTROL, LocalCluster, get_call_result, log, read_file, run_test, write_file
from harness.buffering import find_readable_size

HEADER = b"header\n" if IS_CONTROL else b""
RECORD, RECORD_COUNT = b"x" * 65535 + b"\n", 40


def check_promise():
    cluster = LocalCluster(3)
    write_file(path := cluster.mount_volume() + "/log", HEADER)
    paused, running = cluster.add_mount(), cluster.add_mount()
    descriptor = os.open(paused.path + "/log", os.O_WRONLY | os.O_APPEND)
    for _ in range(RECORD_COUNT):
        os.write(descriptor, RECORD)
    paused.process.send_signal(signal.SIGSTOP)
    other = os.open(running.path + "/log", os.O_WRONLY | os.O_APPEND)
    results = [get_call_result(os.write, other, b"second\n"), get_call_result(os.fsync, other)]
    paused.process.send_signal(signal.SIGCONT)
    results.append(get_call_result(os.close, descriptor))
    size = find_readable_size(path)
    log(message := f"the other write and fsync, and the first close gave {results}; readable size: {size}")
    return (size is None or read_file(path) != HEADER + RECORD * RECORD_COUNT + b"second\n") and message


run_test(check_promise)
