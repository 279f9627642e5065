"""A mapped file and a symbolic link are read only from the kernel's caches, while the mount's clocks advance an hour.

Both must get new access times. With --control another mount reads them instead.
"""
# Properties: seconds=10
import mmap
import os
import time

from harness import (
    IS_CONTROL, TEST_DIRECTORY, LocalCluster, read_file, require, require_timing, run_test, wait_until, write_file
)
from harness.processes import make_faketime_prefix

OFFSET_PATH = TEST_DIRECTORY + "/clock-offset"
NAMES = ["/file", "/link"]
DAY_SECONDS = 86400
EXPIRY_DELAY_SECONDS = 5


def set_clock_offset(offset):
    write_file(OFFSET_PATH + ".new", offset)
    os.rename(OFFSET_PATH + ".new", OFFSET_PATH)


def check_access_times():
    cluster = LocalCluster(3)
    set_clock_offset(b"+0")
    variables = ["FAKETIME_DONT_FAKE_MONOTONIC=0", "FAKETIME_NO_CACHE=1", f"FAKETIME_TIMESTAMP_FILE={OFFSET_PATH}"]
    root, observer = cluster.mount_volume(prefix=make_faketime_prefix(*variables)), cluster.mount_volume()
    write_file(root + "/file", b"content")
    os.symlink("file", root + "/link")
    old_time = int(time.time()) - DAY_SECONDS + EXPIRY_DELAY_SECONDS
    for name in NAMES:
        os.utime(root + name, (old_time, old_time), follow_symlinks=False)
    mapping = mmap.mmap(os.open(root + "/file", os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)

    def read_and_list_old_names():
        require((mapping[:], os.readlink(root + "/link")) == (b"content", "file"), "a cached read is wrong")
        return [name for name in NAMES if os.lstat(observer + name).st_atime == old_time]

    read_and_list_old_names()
    time.sleep(EXPIRY_DELAY_SECONDS + 1)
    require_timing(read_and_list_old_names() == NAMES, "a read has reached the mount after the times expired")
    if IS_CONTROL:
        read_file(observer + "/link")
    else:
        set_clock_offset(b"+61m")
    # This wakes the mount. A load could send a READ now, because the mount's leases have expired.
    os.stat(root)
    if not wait_until(lambda: os.stat(observer + "/file").st_atime != old_time, 30):
        return "the mapped file has its old access time after an hour"
    return not wait_until(lambda: not read_and_list_old_names(), 30) and "the link has its old access time"


run_test(check_access_times)
