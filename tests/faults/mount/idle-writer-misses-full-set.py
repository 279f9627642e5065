"""Another client fills the volume while a writer is idle. The writer's next write must itself fail.

A job's standard output is closed by its exit, so nobody would see an error of close.
With --control, the volume is not filled.
"""
import os
import time

# Properties: seconds=10 timeout=170
from harness import IS_CONTROL, MIB, Cluster, get_call_result, run_test
from harness.buffering import open_tail
from harness.full_set import fill_set

IDLE_SECONDS = 2.5


def check_write():
    cluster = Cluster(request_timeout="60s", mount_options="write_behind", capacity="350MiB")
    cluster.create_volume(3)
    writer = os.open(f"{cluster.mount_volume()}/output", os.O_CREAT | os.O_WRONLY)
    open_tail(writer)
    if not IS_CONTROL:
        fill_set(cluster.connect_client())
    time.sleep(IDLE_SECONDS)
    # The first of these would open a tail on a volume with space.
    results = [get_call_result(os.write, writer, os.urandom(MIB // 4)) for _ in range(3)]
    if (close_result := get_call_result(os.close, writer)) != "success":
        return f"the writes gave {results}, and close gave {close_result}"


run_test(check_write)
