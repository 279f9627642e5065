"""inotify on a mount's root must not report the open by which the mount evicts a file's last page."""
# Properties: seconds=4 timeout=170
import ctypes
import os
import select

from harness import LocalCluster, require, run_test, write_file
from harness.races import try_send_file

IN_ALL_EVENTS = 0xFFF
APPEND_COUNT = 5


def check_events():
    cluster = LocalCluster(3)
    remote, local = cluster.mount_volume(), cluster.mount_volume()
    os.mkdir(f"{remote}/directory")
    write_file(f"{remote}/directory/file", b"x")
    appender = os.open(f"{remote}/directory/file", os.O_WRONLY | os.O_APPEND)
    reader = os.open(f"{local}/directory/file", os.O_RDONLY)
    libc = ctypes.CDLL(None)
    events = libc.inotify_init()
    require(libc.inotify_add_watch(events, local.encode(), IN_ALL_EVENTS) >= 0, f"inotify_add_watch of {local} failed")
    for size in range(1, APPEND_COUNT + 1):
        assert try_send_file(reader) == b"x" * size
        os.write(appender, b"x")
    return select.select([events], [], [], 0)[0] and f"the watch of the root reported {os.read(events, 4096)[:64]}"


run_test(check_events)
