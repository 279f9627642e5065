"""A new leader frees an unlinked file in time, also if it receives no client's request.

Promise: the file is freed 34 s after its unlink (docs/space.md), and about 35 s after a change of leader
(docs/projects.md).

Trigger: a file that fills its project's quota is unlinked, and the leader is killed. No client sends a request for
45 s. A write must then fit at once. With --control, a client keeps writing another file meanwhile.
"""
# Properties: seconds=60
import concurrent.futures
import time

from harness import IS_CONTROL, MIB, Cluster, require, run_test, start_thread

IDLE_SECONDS, MAX_WAIT_SECONDS = 45, 8


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/project", "--max-bytes", "1MiB")
    client = cluster.connect_client(raises_errors=True)
    leader = cluster[cluster.get_leader()]
    client.publish_file("/project/old", bytes(MIB))
    client.unlink("/project/old")
    leader.stop()
    deadline = time.monotonic() + IDLE_SECONDS
    while time.monotonic() < deadline:
        if IS_CONTROL:
            client.publish_file("/other")
        time.sleep(1)
    call, writer = concurrent.futures.Future(), cluster.connect_client()
    start_thread(lambda: call.set_result(writer.publish_file("/project/new", bytes(MIB))))
    if not concurrent.futures.wait([call], MAX_WAIT_SECONDS).done:
        return f"the write still waits {IDLE_SECONDS + MAX_WAIT_SECONDS} s after the unlink"
    require(call.result() == 0, f"shoal_publish gave {call.result()}")


run_test(check_promise)
