"""One set is paused for 13 minutes during a listing, with request_timeout = 1h. It takes 14 minutes."""
# Properties: seconds=840 timeout=1200
import ctypes
import os
import signal
import time

from harness import IS_CONTROL, LocalCluster, log, run_test

ENTRY_COUNT = 70000


def check_promise():
    cluster = LocalCluster(6, memory="32MiB", capacity="1GiB", replacement_delay="1h")
    client = cluster.connect_client("1h")
    for index in range(ENTRY_COUNT):
        assert client.publish_file(f"/{index}") == 0
    stream, entry = ctypes.c_void_p(), ctypes.create_string_buffer(272)
    assert client.opendir("/", ctypes.byref(stream)) == 0 and client.library.readdir(stream, entry) == 1
    pids = [] if IS_CONTROL else [cluster.get_pid(name) for name in cluster.get_sets()[2]["servers"]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(13 * 60)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    time.sleep(5)
    entry_count = 1
    while (result := client.library.readdir(stream, entry)) == 1:
        entry_count += 1
    log(f"readdir returned {result} after {entry_count} entries")
    if result != 0 or entry_count != ENTRY_COUNT:
        return f"the listing failed with {result}: {client.library.get_last_error()}"


run_test(check_promise)
