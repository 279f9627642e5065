"""inotify on a file must report no open while only another mount uses it.

The watching mount has the file's last page cached. With --control, it has no page.
"""
# Properties: seconds=5
import ctypes
import os
import select

from harness import IS_CONTROL, Cluster, require, require_timing, run_test, write_file
from harness.races import try_send_file

IN_CLOSE_NOWRITE, IN_OPEN = 0x10, 0x20
APPEND_COUNT = 20


def check_events():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    remote_path, path = (cluster.mount_volume() + "/file" for _ in range(2))
    write_file(remote_path, b"x")
    appender, reader = os.open(remote_path, os.O_WRONLY | os.O_APPEND), os.open(path, os.O_RDONLY)
    libc = ctypes.CDLL(None)
    events = libc.inotify_init()
    require(libc.inotify_add_watch(events, path.encode(), IN_OPEN | IN_CLOSE_NOWRITE) >= 0, "inotify_add_watch failed")
    for _ in range(APPEND_COUNT):
        if not IS_CONTROL:
            require_timing(try_send_file(reader), "sendfile gave EBUSY")
        os.write(appender, b"x")
        if select.select([events], [], [], 0)[0]:
            return "inotify reported an open that no program has made"


run_test(check_events)
