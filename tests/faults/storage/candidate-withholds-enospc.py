"""A write to a full set must give ENOSPC while another client shortens a file by 1 byte every 0.2 s.

With --control, that client changes the file's mode instead.
"""
# Properties: seconds=40 timeout=100
import os
import time

from harness import IS_CONTROL, MIB, Cluster, get_call_result, log, run_test, start_thread


def check_promise():
    cluster = Cluster(request_timeout="25s", capacity="64MiB")
    cluster.create_volume(3)
    writer, truncator = (cluster.connect_client(raises_errors=True) for _ in range(2))
    writer.publish_file("/stack", os.urandom(3000))
    for index in range(1000):
        if get_call_result(writer.publish_file, f"/{index}", os.urandom(MIB // 2)) != "success":
            break

    def shorten_file():
        for size in range(2999, 2500, -1):
            truncator.chmod("/stack", 0o600) if IS_CONTROL else truncator.truncate("/stack", size)
            time.sleep(0.2)

    start_thread(shorten_file)
    time.sleep(4)
    start_time = time.monotonic()
    result = get_call_result(writer.publish_file, "/last", os.urandom(MIB // 2))
    log(f"the write gave {result} after {time.monotonic() - start_time:.1f} s")
    return result != "ENOSPC"


run_test(check_promise)
