"""A process with 30,000 mappings opens an idle file for reading. With --control it has no additional mappings."""
# Properties: seconds=15 timeout=170
import mmap
import os
import time
import timeit

from harness import IS_CONTROL, LocalCluster, log, run_test, write_file


def measure_open(path):
    return min(timeit.repeat(lambda: os.close(os.open(path, os.O_RDONLY)), number=1, repeat=100))


def check_open_duration():
    path = LocalCluster(3).mount_volume() + "/input"
    write_file(path, b"content")
    time.sleep(4)
    initial_duration = measure_open(path)
    mappings = [mmap.mmap(-1, 4096) for _ in range(0 if IS_CONTROL else 30_000)]
    duration = measure_open(path)
    log(f"open takes {initial_duration * 1000:.2f} ms, and {duration * 1000:.2f} ms with {len(mappings)} mappings")
    return duration > 10 * initial_duration and "the duration of open depends on the number of mappings"


run_test(check_open_duration)
