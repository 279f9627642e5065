"""After a leader's kill, a change of a leased file may wait 0.4 s for the election and 0.7 s for the lease.

With --control no client reads the file, so it is not leased.
"""
# Properties: seconds=10 timeout=60
import time

from harness import IS_CONTROL, Cluster, log, run_test

MAX_DELAY = 0.4 + 0.7


def check_promise():
    cluster = Cluster(request_timeout="30s")
    cluster.create_volume(3)
    writer, reader = (cluster.connect_client(raises_errors=True) for _ in range(2))
    writer.publish_file("/file", b"content")
    for client in [] if IS_CONTROL else [writer, reader] * 30:
        client.stat_path("/file")
        time.sleep(0.05)
    leader = cluster.get_leader()
    start_time = time.monotonic()
    cluster.stop_nodes(leader)
    writer.unlink("/file")
    log(description := f"the unlink returned {time.monotonic() - start_time:.2f} s after the kill")
    return time.monotonic() - start_time > MAX_DELAY and description


run_test(check_promise)
