"""Regression: a leader that got the CPU for 50 of every 250 ms kept leading, and the status did not name it.

Promise: a leader that is much slower than the others of its set hands over, and `Slow:` names it
(docs/administration.md).

Steps: one mount publishes a file every 20 ms on one set. Its leader is stopped for 200 of every 250 ms. That is below
the election timeout, and stands for stolen time or a throttled cgroup. With --control a follower is.

Expected: another member leads, and the status has named the throttled one with the cause `cpu`.
"""
# Properties: seconds=10
import itertools
import os
import signal
import time

from harness import IS_CONTROL, Cluster, log, make_content, read_file, require, run_test, start_thread

STOP_SECONDS, RUN_SECONDS = 0.2, 0.05
TIMEOUT_SECONDS = 45


def throttle_process(process):
    while True:
        process.send_signal(signal.SIGSTOP)
        time.sleep(STOP_SECONDS)
        process.send_signal(signal.SIGCONT)
        time.sleep(RUN_SECONDS)


def publish_file(path):
    with open(path + ".tmp", "wb", buffering=0) as file:
        file.write(make_content(path, 4096))
        os.fsync(file.fileno())
    os.rename(path + ".tmp", path)
    require(read_file(path) == make_content(path, 4096), f"{path} has wrong content")


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(3)
    mount_path = cluster.mount_volume()
    victim_name = cluster.list_members()[1 if IS_CONTROL else 0]
    start_thread(throttle_process, cluster[victim_name].process)
    file_numbers, deadline, is_named = itertools.count(), time.monotonic() + TIMEOUT_SECONDS, False
    while time.monotonic() < deadline:
        for _ in range(10):
            publish_file(f"{mount_path}/{next(file_numbers)}")
            time.sleep(0.02)
        problems = [item for replica_set in cluster.get_sets().values() for item in replica_set["member_problems"]]
        is_named |= {"server": victim_name, "problem": "slow", "reason": "cpu"} in problems
        if is_named and cluster.get_leader() != victim_name:
            return False
    log(f"victim={victim_name} leader={cluster.get_leader()} is_named_slow={is_named}")
    return True


run_test(check_promise)
