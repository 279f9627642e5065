"""An inotify watch, a read lease and a FIFO's reader must see another mount's calls.

With --control, those calls use the same mount.
"""
# Properties: seconds=5
import ctypes
import fcntl
import os
import select
import signal

from harness import IS_CONTROL, LocalCluster, get_call_result, require, run_test

IN_CREATE = 0x100


def check_promise():
    cluster = LocalCluster(3)
    local = cluster.mount_volume("first")
    remote = local if IS_CONTROL else cluster.mount_volume("second")
    missed = []

    libc = ctypes.CDLL(None)
    watcher = libc.inotify_init()
    require(libc.inotify_add_watch(watcher, os.fsencode(local), IN_CREATE) >= 0, "inotify_add_watch failed")
    os.mknod(f"{remote}/file")
    if not select.select([watcher], [], [], 1)[0]:
        missed.append("inotify")

    signal.signal(signal.SIGIO, signal.SIG_IGN)
    fcntl.fcntl(os.open(f"{local}/file", os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_RDLCK)
    if get_call_result(os.open, f"{remote}/file", os.O_WRONLY | os.O_NONBLOCK) == "success":
        missed.append("lease")

    os.mkfifo(f"{local}/fifo")
    os.open(f"{local}/fifo", os.O_RDONLY | os.O_NONBLOCK)
    if get_call_result(os.open, f"{remote}/fifo", os.O_WRONLY | os.O_NONBLOCK) != "success":
        missed.append("FIFO")
    return missed and f"the other mount's call was missed by: {', '.join(missed)}"


run_test(check_promise)
