"""During a rebuild, a burst of small writes does not block another client's reads of a locked file.

Promise: D6. docs/guarantees.md: the effect of a destroyed replica on clients is "None".

Trigger: as in storage/rebuild-pacing-blocks-reads, but 250 threads overwrite 60 KB each, 8 times. Another client holds
a lock on an unrelated file, and reads it. With --control, the burst precedes the loss of the member.
"""
# Properties: seconds=100
import collections
import concurrent.futures
import fcntl
import os
import time

from harness import IS_CONTROL, MIB, BridgedCluster, log, publish_files, require, run_command, run_test, start_thread

FILE_COUNT, WRITER_COUNT, WRITE_COUNT = 340, 250, 8
MAX_READ_SECONDS = 10


def check_promise():
    cluster = BridgedCluster(3, capacity="512MiB")
    reader, writers = cluster.connect_client(), [cluster.connect_client() for _ in range(4)]
    publish_files(reader, [f"/file-{index}" for index in range(FILE_COUNT)], MIB)
    (spare_name,) = cluster.start_servers(1)
    cluster.run_checked("add-servers")
    run_command(*f"tc qdisc add dev v{spare_name} root tbf rate 67mbit burst 512k latency 20ms".split())
    file = reader.open_file("/lock", os.O_RDWR | os.O_CREAT)
    require(reader.library.lock_file(file, fcntl.F_WRLCK, 0) == 0, "a free lock was refused")
    latencies, content = collections.defaultdict(float), os.urandom(60000)

    def repeat_call(kind, function, *arguments):
        for _ in range(1000):
            start_time = time.monotonic()
            function(*arguments)
            latencies[kind] = max(latencies[kind], round(time.monotonic() - start_time, 1))
            time.sleep(0.2)

    def overwrite_file(index):
        for _ in range(WRITE_COUNT):
            writers[index % len(writers)].write_file(f"/file-{index}", content)

    def run_burst():
        with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
            list(executor.map(overwrite_file, range(WRITER_COUNT)))

    start_thread(repeat_call, "read", reader.library.read_range, file, 1)
    start_thread(repeat_call, "create", reader.publish_file, "/small", b"x")
    if IS_CONTROL:
        run_burst()
    lost_name = cluster.list_members()[-1]
    cluster.stop_nodes(lost_name)
    cluster.run_checked("remove-server", lost_name)
    time.sleep(3)
    if not IS_CONTROL:
        run_burst()
    time.sleep(10)
    log(outcome := f"longest calls in seconds: {dict(latencies)}")
    return latencies["read"] > MAX_READ_SECONDS and outcome


run_test(check_promise)
