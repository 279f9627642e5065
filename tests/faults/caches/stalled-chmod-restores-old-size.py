"""sendfile must copy another mount's completed append, although a caller of fchmod applies an older reply afterwards.

The mount may not use the test's descriptors in /proc, and is lazily unmounted. With --control it stays mounted.
"""
# Properties: seconds=15 timeout=300
import concurrent.futures
import os
import signal
import time

from harness import (
    IS_CONTROL,
    LocalCluster,
    get_call_result,
    require_timing,
    require_within,
    run_command,
    run_test,
    signal_processes,
    write_file,
)
from harness.stalled_call import StalledCall


def check_size():
    cluster = LocalCluster(3)
    mount = cluster.add_mount(prefix=["setpriv", "--bounding-set", "-all,+sys_admin"])
    write_file(remote_path := cluster.mount_volume() + "/file", b"old")
    descriptor, remote_descriptor = os.open(mount.path + "/file", os.O_RDONLY), os.open(remote_path, os.O_WRONLY)
    chmod = StalledCall(os.fchmod, descriptor, 0o600)
    time.sleep(1)  # The watch gets its long term after 2 s.
    if not IS_CONTROL:
        run_command("umount", "--lazy", mount.path)
    server_ids = cluster.list_server_pids().values()
    signal_processes(server_ids, signal.SIGSTOP)
    chmod.start_call(b"fuse_do_setattr")
    with chmod.stall_process():
        signal_processes(server_ids, signal.SIGCONT)
        require_within(lambda: os.stat(remote_path).st_mode & 0o777 == 0o600, 60, "another mount sees the mode")
        append = concurrent.futures.ThreadPoolExecutor().submit(os.pwrite, remote_descriptor, b"new", 3)
        concurrent.futures.wait([append], 5)
    chmod.wait_for_success()
    assert append.result() == 3
    output = os.memfd_create("copy")
    result = get_call_result(os.sendfile, output, descriptor, 0, 100)
    require_timing(result == "success", f"sendfile gave {result}, as it can after the watch has expired")
    size = os.fstat(output).st_size
    return size != 6 and f"sendfile copied {size} of 6 bytes after the append had returned"


run_test(check_size)
