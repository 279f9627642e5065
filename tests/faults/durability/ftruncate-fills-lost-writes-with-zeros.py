"""After a mount has lost buffered writes, the writer's ftruncate must not put zeros in their place.

An outage beyond request_timeout loses them. With --control, the outage is short.
"""
# Properties: seconds=15
import os
import signal
import time

from harness import IS_CONTROL, Cluster, get_call_result, log, read_file, require, run_test, signal_processes

PARTS = [b"first\n", b"last\n"]
FINAL_SIZE = 16


def check_promise():
    cluster = Cluster("5s")
    cluster.create_volume(3)
    observer, root = cluster.mount_volume(), cluster.mount_volume(options="write_behind")
    process_ids = [node.process.pid for node in cluster.list_nodes("server")]
    descriptor = os.open(root + "/output", os.O_CREAT | os.O_WRONLY)
    signal_processes(process_ids, signal.SIGSTOP)
    for part in PARTS:
        os.write(descriptor, part)
        time.sleep(0.2)
    time.sleep(1 if IS_CONTROL else 8)
    signal_processes(process_ids, signal.SIGCONT)
    require(cluster.wait_until_healthy(), "the volume is not healthy after SIGCONT")
    result = get_call_result(os.ftruncate, descriptor, FINAL_SIZE)
    content = read_file(observer + "/output")
    log(description := f"ftruncate gave {result}, and another mount reads {content}")
    return not b"".join(PARTS).ljust(FINAL_SIZE, b"\0").startswith(content) and description


run_test(check_promise)
