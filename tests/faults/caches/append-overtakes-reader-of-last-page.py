"""Another mount's append must wait while a reader has the padded last page, whose zeros a greater size would expose.

A pipe keeps the same reference as a sendfile call that is preempted between its lookup of the page and of the size.
"""
# Properties: seconds=3 timeout=170 linux=6.16
import os
import time

from harness import LocalCluster, require_timing, run_test, write_file

EVICTION_TIMEOUT_SECONDS = 0.2


def measure_append_seconds(descriptor):
    start_time = time.monotonic()
    os.write(descriptor, b"x")
    return time.monotonic() - start_time


def check_append():
    cluster = LocalCluster(3)
    written_path, read_path = (cluster.mount_volume() + "/file" for _ in range(2))
    write_file(written_path, b"x")
    appender, reader = os.open(written_path, os.O_WRONLY | os.O_APPEND), os.open(read_path, os.O_RDONLY)
    pipe_output, pipe_input = os.pipe()
    # After a failed eviction of the unreferenced page, the mount would not wait in the last step.
    for size in range(1, 4):
        os.sendfile(pipe_input, reader, 0, 100)
        assert os.read(pipe_output, 100) == b"x" * size
        require_timing(measure_append_seconds(appender) < EVICTION_TIMEOUT_SECONDS, "an eviction may have timed out")
    os.sendfile(pipe_input, reader, 0, 100)
    os.fstat(reader)  # Its new modification time must not make the kernel remove the page.
    seconds = measure_append_seconds(appender)
    return seconds < EVICTION_TIMEOUT_SECONDS and f"the append returned while a reader had the page: {seconds=:.3f}"


run_test(check_append)
