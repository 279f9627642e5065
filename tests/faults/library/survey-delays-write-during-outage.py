"""One set is silent. Small writes beyond the first MiB of files whose inode and chunk are on other sets must continue.

The survey of free space waits for the silent set. With --control, the files have no SHOAL_O_WRITE_BEHIND.
"""
# Properties: seconds=25
import os
import signal
import time

from harness import (
    IS_CONTROL,
    MIB,
    Cluster,
    Library,
    log,
    make_directory_on_set,
    require,
    run_test,
    signal_processes,
    start_thread,
)

FILE_COUNT = 10
WRITE_COUNT = 20
MAX_WRITE_SECONDS = 2


def append_records(library, file, results):
    """Records nothing for a file whose second chunk is on the silent set, because its first write does not return."""
    durations = []
    for index in range(WRITE_COUNT):
        start_time = time.monotonic()
        library.write_range(file, b"y", MIB + 1 + index)
        durations.append(round(time.monotonic() - start_time, 2))
        if index % 5 == 4:  # The writes before it open a tail, so the last ones need the survey.
            library.fsync(file)
        time.sleep(0.5)
    results.append(max(durations))


def check_promise():
    cluster = Cluster("60s", capacity="2GiB")
    cluster.create_volume(12)
    cluster.run_checked("rebalance", "pause")
    client, results = cluster.connect_client(), []
    directory = make_directory_on_set(cluster, client, "job", 1)
    flags = os.O_CREAT | os.O_WRONLY | (0 if IS_CONTROL else Library.O_WRITE_BEHIND)
    files = [client.open_file(f"{directory}/output{index}", flags) for index in range(FILE_COUNT)]
    for file in files:
        client.library.write_range(file, b"x" * (MIB + 1), 0)
        client.library.check_result(client.library.fsync(file))
    signal_processes([cluster[name].process.pid for name in cluster.list_members(3)], signal.SIGSTOP)
    for file in files:
        start_thread(append_records, client.library, file, results)
    time.sleep(20)
    log(description := f"the slowest write of each file that does not need the silent set took {results} s")
    return max(require(results, "every file needs the silent set")) > MAX_WRITE_SECONDS and description


run_test(check_promise)
