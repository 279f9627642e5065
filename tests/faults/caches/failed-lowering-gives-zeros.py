"""sendfile must end at the end of the file, although no path leads to the file whose size the watchdog has raised.

The READs precede the raise, so their replies lower no size. The mount may not use the test's descriptors in /proc, and
is lazily unmounted. With --locked, its root is locked instead: the last page must then be refused with EBUSY until the
lock is released. With --control, the mount can reach the files.
"""
# Properties: seconds=12 timeout=300 variant=locked
import os
import signal
import sys

from harness import IS_CONTROL, DirectoryLock, LocalCluster, require_within, run_command, run_test, write_file
from harness.blocked_copy import start_blocked_copies
from harness.kernel_size import has_size_expired
from harness.races import try_send_file

FILE_COUNT, FILE_SIZE = 12, 20_000
LAST_PAGE_OFFSET = FILE_SIZE - FILE_SIZE % os.sysconf("SC_PAGESIZE")


def check_copies():
    cluster = LocalCluster(3)
    mount = cluster.add_mount(prefix=["setpriv", "--bounding-set", "-all,+sys_admin"])
    paths = [f"{mount.path}/{index}" for index in range(FILE_COUNT)]
    for path in paths:
        write_file(path, b"x" * FILE_SIZE)
    descriptors = [os.open(path, os.O_RDONLY) for path in paths]
    for descriptor in descriptors:
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    if "--locked" in sys.argv:
        (lock := DirectoryLock(cluster, mount.path)).acquire()
        if IS_CONTROL:
            lock.release()
    elif not IS_CONTROL:
        run_command("umount", "--lazy", mount.path)
    os.kill(mount.process_id, signal.SIGSTOP)
    os.waitid(os.P_PID, mount.process_id, os.WSTOPPED)
    copies = start_blocked_copies(descriptors)
    require_within(lambda: all(map(has_size_expired, descriptors)), 60, "the watchdog has raised every size")
    os.kill(mount.process_id, signal.SIGCONT)
    results = {copy.exception(120) or copy.result() for copy in copies}
    if "--locked" in sys.argv and not IS_CONTROL:
        last_pages = {try_send_file(descriptor, LAST_PAGE_OFFSET) for descriptor in descriptors}
        if (results, last_pages) != ({LAST_PAGE_OFFSET}, {None}):
            return f"sendfile gave {results}, expected {LAST_PAGE_OFFSET} and then EBUSY"
        lock.release()
        require_within(lambda: all(try_send_file(file, LAST_PAGE_OFFSET) for file in descriptors), 10, "EBUSY ends")
        results = {len(try_send_file(descriptor)) for descriptor in descriptors}
    return results != {FILE_SIZE} and f"sendfile gave {results}, expected FILE_SIZE={FILE_SIZE}"


run_test(check_copies)
