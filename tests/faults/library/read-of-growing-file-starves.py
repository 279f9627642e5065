"""Reads a log of 7.5 MiB with a buffer of 8 MiB while other clients append short lines. There is no fault.

The servers' request counters show how often each read is repeated, whatever the load of the machine.

With --control the reads end at the log's initial size instead of beyond its end.
"""
import os
import subprocess
import sys
import time

# Properties: seconds=50 cores=2
from harness import IS_CONTROL, MIB, Client, Library, LocalCluster, log, run_test

INITIAL_SIZE = 7 * MIB + MIB // 2
CHUNK_COUNT = 8
APPENDER_COUNT = 8
APPEND_SECONDS = 40
MAX_MEAN_ATTEMPT_COUNT = 10


def append_lines(config):
    library = Library()
    file = Client(config).open_file("log", os.O_WRONLY)
    deadline = time.monotonic() + APPEND_SECONDS
    while time.monotonic() < deadline:
        library.check_result(library.append(file, "ok\n", 3, None))
        time.sleep(0.002)
    library.close(file)


def test_reads():
    cluster, library = LocalCluster(3), Library()
    client = cluster.connect_client("5s")
    library.check_result(client.publish("log", b"x" * INITIAL_SIZE, INITIAL_SIZE, 0o644, 0))
    appenders = [
        subprocess.Popen([sys.executable, __file__, "--appender", cluster.client_config]) for _ in range(APPENDER_COUNT)
    ]
    file, durations = client.open_file("log", os.O_RDONLY), []
    deadline = time.monotonic() + APPEND_SECONDS - 2
    time.sleep(3)
    while time.monotonic() < deadline and len(durations) < 100:
        start_time = time.monotonic()
        library.read_range(file, INITIAL_SIZE if IS_CONTROL else CHUNK_COUNT * MIB)
        durations.append(time.monotonic() - start_time)
    assert [appender.wait(120) for appender in appenders] == [0] * APPENDER_COUNT
    counters = cluster.get_counters()
    attempt_count = counters["request_counts"]["read_chunk"] / CHUNK_COUNT / len(durations)
    log(
        f"{len(durations)} reads; the slowest took {max(durations):.2f} s with request_timeout=5s;",
        f"each read the file {attempt_count:.1f} times on average",
    )
    return attempt_count > MAX_MEAN_ATTEMPT_COUNT and f"a read of a growing file starves for {max(durations):.0f} s"


if "--appender" in sys.argv:
    append_lines(sys.argv[2])
else:
    run_test(test_reads)
