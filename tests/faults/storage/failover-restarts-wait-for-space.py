"""Calls on a full set must fail with ENOSPC after 40 s, although each new leader expects space within 34 s.

With --control no leader fails during the calls, and they succeed.
"""
# Properties: seconds=55 timeout=240
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, MIB, Cluster, get_call_result, log, require, run_test

FAILOVER_PERIOD_SECONDS, FAILOVER_COUNT = 15, 5


def check_promise():
    cluster = Cluster("5m", capacity="64MiB")
    cluster.create_volume(3)
    client, content = cluster.connect_client(raises_errors=True), os.urandom(MIB)
    client.publish_file("/long", content)
    long_file, empty_file, written_file = (
        client.open_file(path, os.O_RDWR | os.O_CREAT) for path in ("/long", "/empty", "/written")
    )
    file_count = 0
    for size in (MIB, MIB // 16):
        while get_call_result(client.publish_file, f"/{file_count}", content[:size]) == "success":
            file_count += 1
    require(file_count >= 40, f"the set is full at file_count={file_count}")

    def restart_leader():
        leader = cluster[cluster.get_leader()]
        leader.stop()
        leader.start()

    def measure_call(function, *arguments):
        start_time = time.monotonic()
        return get_call_result(function, *arguments), round(time.monotonic() - start_time, 1)

    # The new leader does not know which clients have opened the files, so it keeps them for the grace period.
    restart_leader()
    for index in range(30):
        client.unlink(f"/{index}")
    calls = {
        "create": (client.publish_file, "/new", content),
        "write": (client.library.write_range, written_file, content, 0),
        "append": (client.library.append, empty_file, content, MIB, None),
        **{f"queued append {index}": (client.library.append, long_file, content, MIB, None) for index in range(6)},
    }
    pool = ThreadPoolExecutor(len(calls))
    futures = {name: pool.submit(measure_call, *call) for name, call in calls.items()}
    for _ in range(FAILOVER_COUNT):
        if wait(futures.values(), FAILOVER_PERIOD_SECONDS).not_done and not IS_CONTROL:
            restart_leader()
    results = {name: future.result() for name, future in futures.items() if future.done()}
    log(results)
    return [f"{name} still waits after 75 s" for name in calls if name not in results] + [
        f"{name} gave {result} after {seconds} s"
        for name, (result, seconds) in results.items()
        if result not in ("success", "ENOSPC")
    ]


run_test(check_promise)
