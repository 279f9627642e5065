"""A process repeats ftruncate to the file's current size. A page fault on the last page must finish meanwhile.

With --control the process repeats futimens instead.
With --hidden-caller the callers are outside the mount's PID namespace.
"""
# Properties: seconds=15 timeout=150 variant=hidden-caller
import mmap
import os
import sys
import time

from harness import IS_CONTROL, LocalCluster, log, run_test, write_file

FILE_SIZE, LOAD_SECONDS, MAX_LATENCY_SECONDS = 100_000, 8, 3
PROCESS_COUNT = 3


def check_page_fault():
    prefix = ["unshare", "--pid", "--fork", "--kill-child"] if "--hidden-caller" in sys.argv else []
    path = LocalCluster(3).mount_volume(prefix=prefix) + "/file"
    write_file(path, b"x" * FILE_SIZE)
    mapped_descriptor = os.open(path, os.O_RDONLY)
    mapping = mmap.mmap(mapped_descriptor, FILE_SIZE, prot=mmap.PROT_READ)
    deadline, process_ids = time.monotonic() + LOAD_SECONDS, []
    for _ in range(PROCESS_COUNT):
        if (process_id := os.fork()) == 0:
            descriptor, call_count = os.open(path, os.O_WRONLY), 0
            while time.monotonic() < deadline:
                os.utime(descriptor) if IS_CONTROL else os.ftruncate(descriptor, FILE_SIZE)
                call_count += 1
            log(f"{call_count=}")
            os._exit(0)
        process_ids.append(process_id)
    time.sleep(0.5)
    latencies = []
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        assert mapping[FILE_SIZE - 1] == ord("x")
        latencies.append(time.monotonic() - start_time)
        mapping.madvise(mmap.MADV_DONTNEED)
        os.posix_fadvise(mapped_descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(0.02)
    for process_id in process_ids:
        os.waitpid(process_id, 0)
    log(f"load_count={len(latencies)} max_latency={max(latencies):.3f}")
    return max(latencies) > MAX_LATENCY_SECONDS and f"a page fault stalled for {max(latencies):.1f} s"


run_test(check_page_fault)
