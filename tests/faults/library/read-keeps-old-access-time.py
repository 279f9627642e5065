"""The library reads files whose access times are old, one of them while its set is full.

Each read must succeed, and advance the access time once the set has space. With --control the set never fills.
"""
# Properties: seconds=25
import os
import time

from harness import IS_CONTROL, LocalCluster, run_test, wait_until, write_file
from harness.full_set import fill_set


def check_access_times():
    cluster = LocalCluster(3, memory="32MiB", capacity="64MiB")
    root, client = cluster.mount_volume(), cluster.connect_client()
    for name in ("read", "noatime", "read-on-full-set"):
        write_file(f"{root}/{name}", b"content")
        os.utime(f"{root}/{name}", (0, 0))

    def is_advanced(name):
        return os.stat(f"{root}/{name}").st_atime > time.time() - 3600

    assert client.library.read_range(client.open_file("/noatime", os.O_RDONLY | os.O_NOATIME), 7) == b"content"
    assert client.read_file("/read") == b"content"
    if not wait_until(lambda: is_advanced("read"), 30):
        return "a read did not advance the access time"
    if not IS_CONTROL:
        fill_set(client)
    assert client.read_file("/read-on-full-set") == b"content"
    for name in os.listdir(root):
        if name.startswith("large"):
            assert client.unlink("/" + name) == 0
    if not wait_until(lambda: is_advanced("read-on-full-set"), 120):
        return "a read on a full set did not advance the access time after space was freed"
    return is_advanced("noatime") and "a read with O_NOATIME advanced the access time"


run_test(check_access_times)
