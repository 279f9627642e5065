"""A caller of chmod applies its reply after another mount has revoked a permission. A check that is in progress then
must not use the old mode: the kernel discards the reply to its GETATTR.
"""
# Properties: seconds=15 timeout=200
import concurrent.futures
import os
import signal

from harness import (
    LocalCluster,
    become_user,
    get_call_result,
    read_file,
    require_within,
    run_test,
    signal_processes,
    write_file,
)
from harness.stalled_call import StalledCall


def start_access_check(descriptor):
    """Returns the id of a stopped process, whose exit status is 1 if it may read `descriptor`."""
    if (process_id := os.fork()) == 0:
        become_user()
        os.kill(os.getpid(), signal.SIGSTOP)
        os._exit(os.access(f"/proc/self/fd/{descriptor}", os.R_OK))
    os.waitpid(process_id, os.WUNTRACED)
    return process_id


def check_access():
    cluster = LocalCluster(3, mount_options="allow_other")
    mount = cluster.add_mount()
    write_file(remote_path := cluster.mount_volume() + "/file", b"")
    os.chmod(remote_path, 0o604)
    descriptor = os.open(mount.path + "/file", os.O_PATH)
    early_checker_id, checker_id = start_access_check(descriptor), start_access_check(descriptor)
    os.kill(early_checker_id, signal.SIGCONT)
    assert os.waitpid(early_checker_id, 0)[1] != 0
    chmod = StalledCall(os.chmod, f"/proc/self/fd/{descriptor}", 0o644)
    server_ids = cluster.list_server_pids().values()
    signal_processes(server_ids, signal.SIGSTOP)
    chmod.start_call(b"fuse_do_setattr")
    with chmod.stall_process():
        signal_processes(server_ids, signal.SIGCONT)
        require_within(lambda: os.stat(remote_path).st_mode & 0o777 == 0o644, 60, "another mount sees the mode")
        os.chmod(remote_path, 0o600)
        refresh = concurrent.futures.ThreadPoolExecutor().submit(get_call_result, os.fstat, descriptor)
        concurrent.futures.wait([refresh], 2)
        os.kill(mount.process_id, signal.SIGSTOP)
        # waitid would also wait for the thread that is blocked on the inode's lock.
        require_within(lambda: b"State:\tT" in read_file(f"/proc/{mount.process_id}/status"), 60, "the mount stops")
        os.kill(checker_id, signal.SIGCONT)
        require_within(lambda: b"request_wait_answer" in read_file(f"/proc/{checker_id}/stack"), 60, "access waits")
    require_within(lambda: b"fuse_do_setattr" not in read_file(f"/proc/{chmod.process_id}/stack"), 60, "chmod ends")
    os.kill(mount.process_id, signal.SIGCONT)
    chmod.wait_for_success()
    return os.waitpid(checker_id, 0)[1] != 0 and "access permitted the read of a file with mode 0600"


run_test(check_access)
