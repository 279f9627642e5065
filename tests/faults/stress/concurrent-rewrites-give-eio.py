"""Many tasks, started 10 ms apart, each rewrite one shared file of 2 MiB: open with O_TRUNC, write, close.

No fault occurs. The control runs the same tasks, one at a time.
"""
import collections
import concurrent.futures
import ctypes
import os
import re
import time

# Properties: seconds=70 cores=2
from harness import IS_CONTROL, LocalCluster, create_client_namespace, log, run_test

TASK_COUNT = 1000
LINK_MBIT = 400
START_INTERVAL = 0.01


def check_promise():
    cluster = LocalCluster(3, capacity="2GiB")
    create_client_namespace(f"{LINK_MBIT}mbit").move_calling_thread()
    clients = [cluster.connect_client() for _ in range(20)]
    content = os.urandom(2 << 20)

    def rewrite_file(index):
        client = clients[index % len(clients)]
        file = ctypes.c_void_p()
        result = client.open(b"/shared", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644, ctypes.byref(file))
        if result == 0:
            result = client.library.pwrite(file, content, len(content), 0)
        message = re.sub(r"\d+", "N", client.library.get_last_error())
        if file:
            result = min(result, client.library.close(file))
        return "success" if result == 0 else f"errno {-result}: {message}"

    pool = concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else TASK_COUNT)
    start_time = time.monotonic()
    tasks = []
    for index in range(TASK_COUNT):
        tasks.append(pool.submit(rewrite_file, index))
        time.sleep(START_INTERVAL)
    finished, pending = concurrent.futures.wait(tasks, timeout=100)
    results = collections.Counter(task.result() for task in finished)
    log(f"after {time.monotonic() - start_time:.0f} s: {dict(results)}, {len(pending)} tasks unfinished")
    return [f"{count} tasks failed with {result}" for result, count in results.items() if result != "success"]


run_test(check_promise)
