"""The mount of a snapshot loses its mapped pages while it is paused or dead, and fills them again when it resumes.

During the pause, a page fault keeps the file's first page locked. With --kill, the mount is killed instead.
"""
# Properties: seconds=10 variant=kill linux=6.5
import mmap
import os
import signal
import sys

from harness import MIB, Cluster, read_file, require, require_within, run_test, wait_until, write_file
from harness.mappings import check_load
from harness.page_cache import count_pages


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    write_file(cluster.mount_volume() + "/file", b"\1" * MIB)
    cluster.run_checked("snapshot", "create", "/", "first")
    mount = cluster.add_mount(options="snapshot=first")
    descriptor = os.open(mount.path + "/file", os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    mapping.madvise(mmap.MADV_RANDOM)
    require(mapping[-1] == 1, "the mapping has wrong content")
    if "--kill" in sys.argv:
        mount.process.kill()
        is_removed = wait_until(lambda: check_load(mapping, -1, 1) == "the load raised SIGBUS", 20)
        return not is_removed and "the mapping of a killed mount stays readable"

    # The fork comes first, because a process that closes the descriptor waits for the mount.
    reader_id = os.fork()
    if reader_id == 0:
        os.kill(os.getpid(), signal.SIGSTOP)
        os._exit(mapping[0])
    os.waitid(os.P_PID, reader_id, os.WSTOPPED)
    mount.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, mount.process_id, os.WSTOPPED)
    os.kill(reader_id, signal.SIGCONT)
    require_within(lambda: b"filemap_fault" in read_file(f"/proc/{reader_id}/stack"), 10, "the page fault waits")
    is_removed = wait_until(lambda: count_pages(descriptor).cached <= 1, 20)
    mount.process.send_signal(signal.SIGCONT)
    if not is_removed:
        return "the paused mount has kept the last page"
    if (exit_code := os.waitstatus_to_exitcode(os.waitpid(reader_id, 0)[1])) != 1:
        return f"the page fault that waited gave {exit_code=}"
    return check_load(mapping, -1, 1)


run_test(check_promise)
