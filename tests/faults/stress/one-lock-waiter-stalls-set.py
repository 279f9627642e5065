"""Thousands of clients hold a shared flock on one file, and one more client waits for an exclusive one.

No fault occurs. The control has no waiter.
"""
import ctypes
import fcntl
import multiprocessing
import os
import threading
import time

# Properties: seconds=110 cores=8 lock=process_ids_2
from harness import IS_CONTROL, LocalCluster, log, run_test

HOLDER_COUNT = 4000
HOLDERS_PER_PROCESS = 500
WAIT_DURATION = 60


def open_shared_file(cluster):
    client = cluster.connect_client()
    file = ctypes.c_void_p()
    assert client.open(b"/reference", os.O_RDWR | os.O_CREAT, 0o644, ctypes.byref(file)) == 0
    return client, file


def hold_locks(cluster, pipe):
    files = []
    for _ in range(HOLDERS_PER_PROCESS):
        client, file = open_shared_file(cluster)
        assert client.library.lock_file(file, fcntl.F_RDLCK, 0) == 0
        files.append(file)
    pipe.send(None)
    pipe.recv()
    buffer = ctypes.create_string_buffer(1)
    pipe.send(sum(client.library.pread(file, buffer, 1, 0) < 0 for file in files))


def receive_message(pipe):
    if not pipe.poll(150):
        raise TimeoutError("a holder process did not answer within 150 s")
    return pipe.recv()


def check_promise():
    cluster = LocalCluster(3, capacity="1GiB")
    pipes = []
    for _ in range(HOLDER_COUNT // HOLDERS_PER_PROCESS):
        parent_end, child_end = multiprocessing.Pipe()
        multiprocessing.get_context("fork").Process(target=hold_locks, args=(cluster, child_end)).start()
        pipes.append(parent_end)
    for pipe in pipes:
        receive_message(pipe)

    def measure_latencies(duration):
        latencies = []
        end_time = time.monotonic() + duration
        while (start_time := time.monotonic()) < end_time:
            assert client.publish(b"/unrelated-%d" % time.time_ns(), b"", 0, 0o644, 0) == 0
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.1)
        latencies.sort()
        log(
            f"{len(latencies)} unrelated creates: median {latencies[len(latencies) // 2]:.3f} s, "
            f"maximum {latencies[-1]:.3f} s; {cluster.count_elections()} elections so far"
        )
        return latencies[-1]

    client, file = open_shared_file(cluster)
    log(f"{HOLDER_COUNT} clients hold the lock")
    measure_latencies(10)
    if not IS_CONTROL:
        log("one client waits for an exclusive lock")
        threading.Thread(target=client.library.lock_file, args=(file, fcntl.F_WRLCK, WAIT_DURATION * 1000)).start()
    max_latency = measure_latencies(WAIT_DURATION)
    for pipe in pipes:
        pipe.send(None)
    lost_count = sum(receive_message(pipe) for pipe in pipes)
    return ([f"an unrelated create took {max_latency:.0f} s"] if max_latency > 5 else []) + (
        [f"{lost_count} live clients lost their locks"] if lost_count else []
    )


run_test(check_promise)
