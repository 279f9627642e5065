"""A page leaves a mount without a path while an fsync, whose caller does not run, holds back the page's writeback.

Only a kernel before Linux 6.16 can lose the store. The mount is lazily unmounted. Like an unprivileged one, it may
neither use the test's descriptors in /proc nor create a detached mount. With --control it stays mounted.
"""
# Properties: seconds=10 timeout=300
import concurrent.futures
import ctypes
import errno
import mmap
import os
import signal
import struct
import time

from harness import IS_CONTROL, LocalCluster, run_test, signal_processes, write_file
from harness.stalled_call import StalledCall

MNT_DETACH = SYNC_FILE_RANGE_WRITE = SECCOMP_MODE_FILTER = 2
PR_SET_SECCOMP, SECCOMP_RET_ERRNO, SECCOMP_RET_ALLOW = 22, 0x50000, 0x7FFF0000
BPF_LOAD_WORD, BPF_JUMP_IF_EQUAL, BPF_RETURN = 0x20, 0x15, 0x06
SYS_OPEN_TREE, SYS_FSOPEN = 428, 430
STALL_SECONDS = 3
LIBC = ctypes.CDLL(None)


def refuse_detached_mounts():
    """Makes open_tree and fsopen fail with EPERM in this thread and its later children."""
    instructions = [
        (BPF_LOAD_WORD, 0, 0, 0),
        (BPF_JUMP_IF_EQUAL, 2, 0, SYS_OPEN_TREE),
        (BPF_JUMP_IF_EQUAL, 1, 0, SYS_FSOPEN),
        (BPF_RETURN, 0, 0, SECCOMP_RET_ALLOW),
        (BPF_RETURN, 0, 0, SECCOMP_RET_ERRNO | errno.EPERM),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    assert LIBC.prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program) == 0


def check_store():
    cluster = LocalCluster(3)
    server_ids = cluster.list_server_pids().values()
    write_file(remote_path := cluster.mount_volume() + "/file", b"old".ljust(2 * mmap.PAGESIZE))
    refuse_detached_mounts()
    mount = cluster.add_mount(options="page_cache", prefix=["setpriv", "--bounding-set", "-all,+sys_admin"])
    remote_file, file = os.open(remote_path, os.O_RDONLY | os.O_DIRECT), os.open(mount.path + "/file", os.O_RDWR)
    sync = StalledCall(os.fsync, file)
    mapping = mmap.mmap(file, 0)
    time.sleep(1)  # The watch gets its long term after 2 s, so that the watchdog removes no page.
    mapping[mmap.PAGESIZE] = mapping[0]
    if not IS_CONTROL:  # The exec of umount would write the page back.
        assert LIBC.umount2(mount.path.encode(), MNT_DETACH) == 0

    signal_processes(server_ids, signal.SIGSTOP)
    sync.start_call(b"fuse_fsync", waits_for_reply=False)
    mapping[:3] = b"new"
    assert LIBC.sync_file_range(file, ctypes.c_long(0), ctypes.c_long(1), SYNC_FILE_RANGE_WRITE) == 0
    with sync.stall_process():
        signal_processes(server_ids, signal.SIGCONT)
        read = concurrent.futures.ThreadPoolExecutor().submit(os.pread, remote_file, 3, 0)
        concurrent.futures.wait([read], STALL_SECONDS)
    if (content := read.result()) != b"new":
        return f"the store was lost on Linux {os.uname().release}: {content=}"
    sync.wait_for_success()
    return mapping.flush()


run_test(check_store)
