"""While a member is rebuilt, one client's burst of overwrites does not stop the reads of other clients.

Promise: D6. docs/guarantees.md: the effect of a destroyed replica on clients is "None".

Trigger: a set of 512 MiB holds 340 MiB, and its spare receives 8 MiB/s. During the copy, 56 threads of a client with
request_timeout=10s overwrite 1 MiB each, once. Two other clients have the default timeout, and use other files. With
--control, the burst precedes the loss of the member. With --writes, no write of the burst may time out either.
"""
# Properties: seconds=90 variant=writes
import collections
import concurrent.futures
import errno
import os
import sys
import time

from harness import IS_CONTROL, MIB, BridgedCluster, log, publish_files, run_command, run_test, start_thread
from harness import wait_until

FILE_COUNT, WRITER_COUNT = 340, 56
MAX_READ_SECONDS = 5


def check_promise():
    cluster = BridgedCluster(3, capacity="512MiB")
    writer, reader, creator = cluster.connect_client("10s"), cluster.connect_client(), cluster.connect_client()
    publish_files(creator, [f"/file-{index}" for index in range(FILE_COUNT)], MIB)
    (spare_name,) = cluster.start_servers(1)
    cluster.run_checked("add-servers")
    run_command(*f"tc qdisc add dev v{spare_name} root tbf rate 67mbit burst 512k latency 20ms".split())
    latencies, error_counts, content = collections.defaultdict(float), collections.Counter(), os.urandom(MIB)

    def measure_call(kind, function, *arguments):
        start_time = time.monotonic()
        result = function(*arguments)
        latencies[kind] = max(latencies[kind], round(time.monotonic() - start_time, 1))
        if isinstance(result, int) and result < 0:
            error_counts[f"{kind} {errno.errorcode[-result]}"] += 1

    def repeat_call(*arguments):
        for _ in range(1000):
            measure_call(*arguments)
            time.sleep(0.2)

    def overwrite_file(index):
        measure_call("write", writer.write_file, f"/file-{index}", content)

    def run_burst():
        with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
            list(executor.map(overwrite_file, range(WRITER_COUNT)))

    start_thread(repeat_call, "read", reader.read_file, f"/file-{FILE_COUNT - 1}")
    start_thread(repeat_call, "create", creator.publish_file, "/small", b"x")
    if IS_CONTROL:
        run_burst()
    lost_name = cluster.list_members()[-1]
    cluster.stop_nodes(lost_name)
    cluster.run_checked("remove-server", lost_name)
    time.sleep(3)
    if not IS_CONTROL:
        run_burst()
    is_healthy = wait_until(lambda: cluster.get_set(1)["health"] == "healthy", 100, 1)
    copy_count = cluster[spare_name].read_log().count("raft: rebuilt")
    log(outcome := f"longest calls in seconds: {dict(latencies)}; {dict(error_counts)}; {is_healthy=} {copy_count=}")
    if "--writes" in sys.argv and latencies["read"] <= MAX_READ_SECONDS:
        timeout_count = error_counts["write ETIMEDOUT"]
        return timeout_count > 0 and f"{timeout_count} writes timed out"
    return latencies["read"] > MAX_READ_SECONDS and outcome


run_test(check_promise)
