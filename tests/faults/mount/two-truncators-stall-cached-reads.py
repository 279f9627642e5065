"""Two mounts truncate a file to sizes of at least MIN_SIZE, and one of them reads those bytes through a mapping.

No call may take seconds, and no page fault may fail. With --control only the other mount truncates.
"""
# Properties: seconds=60
import collections
import mmap
import os
import random
import time

from harness import IS_CONTROL, LocalCluster, log, run_test, write_file
from harness.races import repeat_calls

MIN_SIZE, FILE_COUNT, MAX_LATENCY_SECONDS = 9000, 4, 4
SIZES = (9000, 9000, 9100, 14000)


def truncate_file(descriptor):
    os.ftruncate(descriptor, random.choice(SIZES))


def copy_mapping(mapping):
    with open(os.memfd_create("copy"), "rb") as copy:
        length = os.write(copy.fileno(), mapping)
        assert length == MIN_SIZE, f"a page fault failed at offset={length}"


def check_latency():
    cluster = LocalCluster(3)
    local, remote = cluster.mount_volume(), cluster.mount_volume()
    calls, violations, latencies = [], [], collections.Counter()

    def measure_call(name, function, argument):
        start_time = time.monotonic()
        try:
            function(argument)
        except (OSError, AssertionError) as error:
            violations.append(f"{name}: {error}")
        latencies[name] = max(latencies[name], round(time.monotonic() - start_time, 2))

    for index in range(FILE_COUNT):
        write_file(f"{remote}/{index}", b"p" * MIN_SIZE)
        mapping = mmap.mmap(os.open(f"{local}/{index}", os.O_RDONLY), MIN_SIZE, prot=mmap.PROT_READ)
        calls.append((measure_call, "page fault", copy_mapping, mapping))
        calls.append((measure_call, "remote ftruncate", truncate_file, os.open(f"{remote}/{index}", os.O_WRONLY)))
        if not IS_CONTROL:
            calls.append((measure_call, "local ftruncate", truncate_file, os.open(f"{local}/{index}", os.O_WRONLY)))
    repeat_calls(calls, 5, violations)
    log(f"max_latencies={dict(latencies)} {violations=}")
    return (violations or max(latencies.values()) > MAX_LATENCY_SECONDS) and "a call failed or stalled without a fault"


run_test(check_latency)
