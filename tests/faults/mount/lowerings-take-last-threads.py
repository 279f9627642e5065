"""A mount that can start only 4 more threads deadlocks when another client truncates 40 of its open files.

RLIMIT_NPROC does not apply to root, so large stacks and RLIMIT_AS limit the threads. 3 GiB remain for the heap.
With --control, there is no limit.
"""

import concurrent.futures
import os
import resource

# Properties: seconds=35 timeout=170
from harness import (
    IS_CONTROL,
    LocalCluster,
    get_call_result,
    log,
    read_status_field,
    run_test,
    start_thread,
    wait_until,
    write_file,
)

FILE_COUNT = 40
SPARE_THREAD_COUNT = 4
STACK_SIZE = 4 << 30
HEAP_SIZE = 3 << 30


def check_promise():
    cluster = LocalCluster(3)
    config = cluster.write_client_config("8s")
    limited = cluster.add_mount(config=config, prefix=["prlimit", f"--stack={STACK_SIZE}"])
    healthy = cluster.mount_volume(config=config)
    for index in range(FILE_COUNT):
        write_file(f"{healthy}/{index}", b"x" * 5000)
    if not IS_CONTROL:
        size = (read_status_field(limited.process_id, "VmSize") << 10) + SPARE_THREAD_COUNT * STACK_SIZE + HEAP_SIZE
        resource.prlimit(limited.process_id, resource.RLIMIT_AS, (size, resource.RLIM_INFINITY))
    readers = [os.open(f"{limited.path}/{index}", os.O_RDONLY) for index in range(FILE_COUNT)]
    writers = [os.open(f"{healthy}/{index}", os.O_WRONLY) for index in range(FILE_COUNT)]
    with concurrent.futures.ThreadPoolExecutor(FILE_COUNT) as pool:
        results = set(pool.map(lambda writer: get_call_result(os.ftruncate, writer, 10), writers))
    results.add(get_call_result(os.pwrite, writers[0], b"y" * 100, 0))
    sizes = []
    start_thread(lambda: sizes.append(os.fstat(readers[0]).st_size))
    wait_until(lambda: sizes, 20)
    log(f"results on the healthy mount: {sorted(results)}; fstat on the limited mount within 20 s: {sizes}")
    return results != {"success"} or sizes != [100]


run_test(check_promise)
