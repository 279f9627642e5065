"""Regression: reads that waited for admission at a follower stalled for 22 s when that follower fell silent.

Promise: if a member is silent, the leader serves the reads in its queue (journal/specifications/admission.md).

Trigger: 64 threads read random chunks of a file. One follower has a slow link, so that the reads gather in its queue.
It is then paused. With --control, its link becomes fast instead.

Expected: every pending read ends well before the mount closes the silent connection.
"""
# Properties: seconds=20
import mmap
import multiprocessing
import os
import random
import signal
import threading
import time

from harness import IS_CONTROL, MIB, BridgedCluster, log, require_timing, run_command, run_test, wait_until, write_file

THREAD_COUNT, CHUNK_COUNT = 64, 128
# One client gets at most half of a server's admission budget, which is 32 MiB here.
MAX_ADMITTED_READ_COUNT = 17
# The notice that a read is queued follows the admitted replies on the slow link.
QUEUED_READ_SECONDS = 2.5
TIMEOUT_SECONDS = 16


def read_repeatedly(path, content, thread_index, end_times, is_stopped):
    descriptor, buffer = os.open(path, os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, MIB)
    while not is_stopped.value:
        offset = random.randrange(CHUNK_COUNT) * MIB
        assert os.preadv(descriptor, [buffer], offset) == MIB and content.startswith(buffer, offset)
        end_times[thread_index] = time.monotonic()
        time.sleep(0.1)
    end_times[thread_index] = float("inf")


def start_readers(path, content, end_times, is_stopped):
    for thread_index in range(THREAD_COUNT):
        threading.Thread(target=read_repeatedly, args=(path, content, thread_index, end_times, is_stopped)).start()


def check_promise():
    cluster = BridgedCluster(3)
    content = os.urandom(CHUNK_COUNT * MIB)
    write_file(cluster.mount_volume() + "/file", content)
    path = cluster.mount_volume(options="ro,read_cache=1MiB") + "/file"
    follower_name = cluster.list_members()[1]
    qdisc_command = [*cluster.get_command_prefix(follower_name), "tc", "qdisc"]
    run_command(*qdisc_command, *"add dev eth0 root tbf rate 80mbit burst 256k latency 20ms".split())
    end_times, is_stopped = multiprocessing.RawArray("d", THREAD_COUNT), multiprocessing.RawValue("b")
    multiprocessing.Process(target=start_readers, args=(path, content, end_times, is_stopped)).start()

    def has_queued_reads():
        max_end_time = time.monotonic() - QUEUED_READ_SECONDS
        return sum(0 < end_time < max_end_time for end_time in end_times) > 2 * MAX_ADMITTED_READ_COUNT

    require_timing(wait_until(has_queued_reads, 60), "no reads waited at the follower")
    if IS_CONTROL:
        run_command(*qdisc_command, *"del dev eth0 root".split())
    else:
        cluster[follower_name].process.send_signal(signal.SIGSTOP)
    fault_time, is_stopped.value = time.monotonic(), True

    def count_pending_reads():
        return sum(end_time != float("inf") for end_time in end_times)

    wait_until(lambda: count_pending_reads() == 0, TIMEOUT_SECONDS)
    log(f"{count_pending_reads()} reads are stalled or wrong after {time.monotonic() - fault_time:.1f} s")
    return count_pending_reads() > 0


run_test(check_promise)
