"""The checks that failed-async-write-timeout and failed-async-write-truncates-file share."""
import os
import subprocess
import threading
import time

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, compile_program, log

FILE_COUNT = 8


def start_cluster(request_timeout):
    compile_program("uring_append.c", "-luring")
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("first", config=cluster.write_client_config(request_timeout))
    cluster.add_mount("second")  # Its default request_timeout outlasts the wait for the first mount's fence.
    return cluster


def start_appender(cluster, name):
    return subprocess.Popen(
        [TEST_DIRECTORY + "/uring_append", f"{cluster.mounts[0].path}/{name}"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )


def run_append(appender, command):
    appender.stdin.write(command)
    return int(appender.stdout.readline())


def append_records(path, is_finished):
    """Returns the number of records that were appended, each followed by fsync."""
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    record_count = 0
    while not is_finished(record_count):
        assert os.write(descriptor, b"second %08d\n" % record_count) == 16
        os.fsync(descriptor)
        record_count += 1
    os.close(descriptor)
    return record_count


def count_records(path):
    with open(path, "rb") as file:
        return file.read().count(b"second ")


def test_partition(cluster, min_partition_seconds):
    first, second = cluster.mounts
    names = [f"log{index}" for index in range(FILE_COUNT)]
    appenders = [start_appender(cluster, name) for name in names]
    for appender in appenders * 3:
        assert run_append(appender, b"a") == 16
    first.start_partition()
    start_time = time.monotonic()
    for appender in appenders:
        appender.stdin.write(b"s" if IS_CONTROL else b"a")
    for name in names:  # The first open returns after 12 s, when the first mount is fenced.
        append_records(f"{second.path}/{name}", lambda record_count: record_count == 100)
    time.sleep(max(0, start_time + min_partition_seconds - time.monotonic()))
    first.end_partition()
    results = [int(appender.stdout.readline()) for appender in appenders]
    counts = [count_records(f"{second.path}/{name}") for name in names]
    log(f"partition: results of the first mount's writes: {results}")
    log(f"partition: of the 100 records that the second mount synced to each file, these remain: {counts}")
    return counts != [100] * FILE_COUNT


def test_unreadable_buffer(cluster):
    appender = start_appender(cluster, "shared")
    assert run_append(appender, b"a") == 16

    def submit_writes():
        for _ in range(50):
            time.sleep(0.03)
            run_append(appender, b"a" if IS_CONTROL else b"f")

    submitter = threading.Thread(target=submit_writes)
    submitter.start()
    path = cluster.mounts[1].path + "/shared"
    expected = append_records(path, lambda _: not submitter.is_alive())
    actual = count_records(path)
    log(f"EFAULT: {actual} of {expected} synced records remain")
    return actual != expected


def check_failed_appends(request_timeout, min_partition_seconds):
    cluster = start_cluster(request_timeout)
    return any([test_partition(cluster, min_partition_seconds), test_unreadable_buffer(cluster)])
