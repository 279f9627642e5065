"""A reader whose mount is cut off from one set makes another mount's rewrite of the file fail. Every set is healthy.

The rewrite is open with O_TRUNC, and then write. With --partial, the file keeps the pages for which the reader waits.
With --control, there is no partition.
"""

import os
import subprocess
import sys
import time

# Properties: seconds=25 timeout=170 variant=partial
from harness import (
    IS_CONTROL,
    MIB,
    BridgedCluster,
    get_call_result,
    make_directory_on_set,
    require,
    run_test,
    wait_until,
    write_file,
)

KEPT_SIZE = 20 * MIB if "--partial" in sys.argv else 0
READER = (
    "import os, sys; descriptor = os.open(sys.argv[1], os.O_RDONLY); print(flush=True); input();"
    " os.sendfile(os.memfd_create('copy'), descriptor, 0, 1 << 25); sys.stdin.read()"
)


def try_read_cached_content(path):
    with open(path, "rb") as source, open(os.memfd_create("copy"), "rb") as copy:
        try:
            while os.sendfile(copy.fileno(), source.fileno(), None, 32 * MIB):
                pass
        except OSError:
            return None
        return os.pread(copy.fileno(), 32 * MIB, 0)


def check_promise():
    cluster = BridgedCluster(6)
    isolated, healthy = cluster.mount_volume(), cluster.mount_volume()
    path = make_directory_on_set(cluster, cluster.connect_client(), "directory", 1) + "/file"
    write_file(healthy + path, b"x" * 24 * MIB)
    require(cluster.locate_path(path)["inode"]["set_id"] == 1, f"the inode of {path} is not on set 1")
    command = [sys.executable, "-c", READER, isolated + path]
    reader = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(reader.stdout.readline(), f"the reader did not open {path}")
    if not IS_CONTROL:
        cluster.set_partition(["m0"], cluster.list_members(2))
    os.write(reader.stdin.fileno(), b"\n")
    time.sleep(2)
    descriptor, violations = os.open(healthy + path, os.O_WRONLY | (0 if KEPT_SIZE else os.O_TRUNC)), []
    if KEPT_SIZE:
        os.ftruncate(descriptor, KEPT_SIZE)
    for offset in (KEPT_SIZE, KEPT_SIZE + 1):
        start_time = time.monotonic()
        result = get_call_result(os.pwrite, descriptor, b"y", offset)
        if (duration := time.monotonic() - start_time) > 12 or result != "success":
            violations.append(f"pwrite at offset={offset}: {result} after {duration:.1f} s")
    cluster.set_drop_rules()
    # A cached read beyond the kept size can fail until the stalled read has ended.
    content = wait_until(lambda: try_read_cached_content(isolated + path), 60, 1)
    if content != b"x" * KEPT_SIZE + b"yy":
        violations.append("the reader's page cache differs from the rewritten file")
    return violations


run_test(check_promise)
