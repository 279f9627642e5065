"""After a truncation has returned, concurrent sendfile calls on a mount without a path must return no zeros.

They may fail with EBUSY. The mount may not use the test's descriptors in /proc, and is lazily unmounted.
With --paused it is also stopped during the truncation. With --control it can reach the files.
"""
# Properties: seconds=8 timeout=200 variant=paused
import os
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, LocalCluster, require, run_command, run_test
from harness.races import try_send_file

FILE_COUNT, READER_COUNT, FILE_SIZE = 12, 4, 600_000
IS_PAUSED = "--paused" in sys.argv


def check_content():
    cluster = LocalCluster(3)
    mount = cluster.add_mount(prefix=["setpriv", "--bounding-set", "-all,+sys_admin"])
    client, pool = cluster.connect_client(raises_errors=True), ThreadPoolExecutor(FILE_COUNT * READER_COUNT)
    paths = [f"/{index}" for index in range(FILE_COUNT)]
    for path in paths:
        client.publish_file(path, b"x" * FILE_SIZE)
    descriptors = [os.open(mount.path + path, os.O_RDONLY) for path in paths]
    if not IS_CONTROL:
        run_command("umount", "--lazy", mount.path)
    deadline, violations, has_read_content = time.monotonic() + 5, [], False
    while not violations and time.monotonic() < deadline:
        list(pool.map(lambda path: client.write_file(path, b"x" * FILE_SIZE), paths))
        has_read_content |= any(list(pool.map(try_send_file, descriptors)))
        sizes = [random.randrange(1, FILE_SIZE - 100_000) for _ in paths]
        if IS_PAUSED:
            os.kill(mount.process_id, signal.SIGSTOP)
        list(pool.map(client.truncate, paths, sizes))
        copies = [
            (size, offset, pool.submit(try_send_file, descriptor, offset))
            for descriptor, size in zip(descriptors, sizes)
            for offset in random.choices([0, size - 1, size + 9000, FILE_SIZE - 50_000], k=READER_COUNT)
        ]
        if IS_PAUSED:
            time.sleep(0.2)
            os.kill(mount.process_id, signal.SIGCONT)
        for size, offset, copy in copies:
            if zero_count := (copy.result() or b"").count(0):
                violations.append(f"{size=} {offset=} {zero_count=}")
    require(has_read_content, "every sendfile call before a truncation failed")
    return violations and f"sendfile returned zeros beyond the end of the file: {violations}"


run_test(check_content)
