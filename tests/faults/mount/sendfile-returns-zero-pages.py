"""One mount truncates files. Another appends to them and calls sendfile.

No file ever contains a zero byte, so sendfile must not return one. It may fail with EBUSY.
Only a file's single appender checks the bytes, because caches/sendfile-returns-padding covers the calls that overlap
growth. The other readers fill the page cache. With --control there are no truncations.
With --hidden-caller the callers are outside the PID namespace of the appender's mount.
"""
# Properties: seconds=10 timeout=150 variant=hidden-caller
import os
import random
import sys

from harness import IS_CONTROL, LocalCluster, log, require, run_test, write_file
from harness.races import repeat_calls, try_send_file

FILE_COUNT = 6
# A multiple of the page size, because a truncation may zero the rest of a page that a running sendfile refers to.
MIN_SIZE = 2 * os.sysconf("SC_PAGESIZE")


def check_sendfile():
    cluster = LocalCluster(3)
    prefix = ["unshare", "--pid", "--fork", "--kill-child"] if "--hidden-caller" in sys.argv else []
    local, remote = cluster.mount_volume(prefix=prefix), cluster.mount_volume()
    violations, has_succeeded = [], []

    def append_and_check(appender, reader):
        os.write(appender, b"x" * random.randrange(1, 9000))
        content = try_send_file(reader)
        has_succeeded.append(content is not None)
        if content and 0 in content:
            violations.append(f"zero_count={content.count(0)} from offset={content.index(0)} of length={len(content)}")

    calls = []
    for index in range(FILE_COUNT):
        path = f"{local}/{index}"
        write_file(f"{remote}/{index}", b"x" * MIN_SIZE)
        calls.append((append_and_check, os.open(path, os.O_WRONLY | os.O_APPEND), os.open(path, os.O_RDONLY)))
        calls += [(try_send_file, os.open(path, os.O_RDONLY)) for _ in range(2)]
        if not IS_CONTROL:
            calls.append((os.ftruncate, os.open(f"{remote}/{index}", os.O_WRONLY), MIN_SIZE))
    repeat_calls(calls, 8, violations)
    counts = f"success_count={has_succeeded.count(True)}, failure_count={has_succeeded.count(False)}"
    log(counts)
    require(has_succeeded.count(True) > has_succeeded.count(False), f"most sendfile calls failed: {counts}")
    return violations and f"sendfile returned zeros that the file never had: {violations}"


run_test(check_sendfile)
