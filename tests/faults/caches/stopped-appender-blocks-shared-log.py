"""A mount is stopped after a burst of appends to a shared log. The other appender continues, and no record is lost.

With --control the mount is not stopped.
"""
# Properties: seconds=10 timeout=120
import os
import signal
import time

from harness import IS_CONTROL, LocalCluster, get_call_result, log, read_file, run_test, write_file

RECORD_COUNT = 200  # They have over 1 MiB, which would open a tail on a new file.
# docs/guarantees.md gives 3 s. A write lease would cost 12 s.
MAX_DELAY_SECONDS = 8


def check_shared_log():
    cluster = LocalCluster(3)
    write_file(cluster.mount_volume() + "/log", b"header\n")
    stopped, running = (cluster.add_mount() for _ in range(2))
    records = [f"first {index:8000}\n".encode() for index in range(RECORD_COUNT)]
    descriptor = os.open(stopped.path + "/log", os.O_WRONLY | os.O_APPEND)
    for record in records:
        os.write(descriptor, record)
    if not IS_CONTROL:
        os.kill(stopped.process_id, signal.SIGSTOP)
    start_time = time.monotonic()
    with open(running.path + "/log", "ab") as file:
        file.write(b"second\n")
    delay = time.monotonic() - start_time
    os.kill(stopped.process_id, signal.SIGCONT)
    results = [get_call_result(os.write, descriptor, b"last\n"), get_call_result(os.close, descriptor)]
    content = read_file(running.path + "/log")
    summary = f"delay={delay:.1f} s, write and close gave {results}, line_count={len(content.splitlines())}"
    log(summary)
    is_complete = content == b"header\n" + b"".join(records) + b"second\nlast\n"
    return None if is_complete and results == ["success"] * 2 and delay < MAX_DELAY_SECONDS else summary


run_test(check_shared_log)
