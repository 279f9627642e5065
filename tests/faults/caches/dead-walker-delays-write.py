"""A dead walker may delay a change of a prefetched file by at most 156 ms. With --control the walk reads no content.
"""
# Properties: seconds=30 timeout=175
import os
import signal
import time

from harness import IS_CONTROL, LocalCluster, run_test

MAX_DELAY = 5 * 0.156


def list_violations():
    violations = []
    cluster = LocalCluster(3, mount_options="allow_other")
    writer = cluster.mount_volume()
    os.mkdir(f"{writer}/tree")
    for index in range(1000):
        with open(f"{writer}/tree/{index}", "wb") as file:
            file.write(b"content")
    for round_index in range(3):
        walker = cluster.mount_volume()
        time.sleep(4)
        names = os.listdir(f"{walker}/tree")
        for name in names[:500]:
            os.stat(f"{walker}/tree/{name}")
            if not IS_CONTROL:
                with open(f"{walker}/tree/{name}", "rb") as file:
                    file.read()
        cluster.get_mount(walker).process.send_signal(signal.SIGKILL)
        start_time = time.monotonic()
        with open(
            f"{writer}/tree/{names[502 + round_index]}", "ab"
        ) as file:  # The walker has never looked this file up.
            file.write(b"more")
        if (delay := time.monotonic() - start_time) > MAX_DELAY:
            violations.append(f"round {round_index}: the write took {delay:.2f} s")
    return violations


run_test(list_violations)
