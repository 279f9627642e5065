"""One mount appends to files and truncates them. Another appends to them and calls sendfile.

No file ever contains a zero byte, so sendfile must not return a whole page of zeros.
With --control the second mount only calls sendfile.
"""
# Properties: seconds=5 timeout=150
import os
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, LocalCluster, run_test, write_file

FILE_COUNT = 6
MIN_SIZE = 10_000


def append_content(descriptor, length=700):
    os.pwritev(descriptor, [b"x" * length], 0, os.RWF_APPEND)


def resize_file(descriptor):
    if random.random() < 0.4:
        os.ftruncate(descriptor, MIN_SIZE)
    else:
        append_content(descriptor, random.randrange(1, 9000))


def check_sendfile():
    cluster = LocalCluster(3)
    local, remote = cluster.mount_volume(), cluster.mount_volume()
    deadline, violations = time.monotonic() + 15, []

    def repeat_call(function, *arguments):
        while time.monotonic() < deadline and not violations:
            function(*arguments)
            time.sleep(random.random() * 0.01)

    def send_file(descriptor, copy):
        os.lseek(copy, 0, os.SEEK_SET)
        content = os.pread(copy, os.sendfile(copy, descriptor, 0, 60_000), 0)
        if zeros := re.search(b"\0{4096,}", content):
            violations.append(f"range {zeros.span()} of {len(content)} bytes")

    tasks = []
    for index in range(FILE_COUNT):
        path = f"{local}/{index}"
        write_file(f"{remote}/{index}", b"x" * MIN_SIZE)
        tasks += [(send_file, os.open(path, os.O_RDONLY), os.memfd_create("copy")) for _ in range(2)]
        tasks.append((resize_file, os.open(f"{remote}/{index}", os.O_WRONLY)))
        if not IS_CONTROL:
            tasks.append((append_content, os.open(path, os.O_WRONLY)))
    with ThreadPoolExecutor(len(tasks)) as pool:
        for call in [pool.submit(repeat_call, *task) for task in tasks]:
            call.result()
    return violations and f"sendfile returned whole pages of zeros: {violations}"


run_test(check_sendfile)
