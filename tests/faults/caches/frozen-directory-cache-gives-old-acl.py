"""A mount with directory_cache is frozen with its watchdog while another mount changes a directory's ACL. fgetxattr
must then wait, or give the new ACL. With --control, the mount lacks that option.
"""
# Properties: seconds=8
import concurrent.futures
import os
import signal

from harness import IS_CONTROL, Cluster, encode_acl, list_children, run_test, signal_processes

ACL_NAME = "system.posix_acl_access"
ROUND_COUNT = 5


def check_acl():
    cluster = Cluster("120s")
    cluster.create_volume(3)
    remote, local = cluster.add_mount(), cluster.add_mount(options="rw" if IS_CONTROL else "directory_cache")
    executor, old_acl = concurrent.futures.ThreadPoolExecutor(), encode_acl([2001])
    for index in range(ROUND_COUNT):
        os.mkdir(f"{remote.path}/{index}")
        os.setxattr(f"{remote.path}/{index}", ACL_NAME, old_acl)
        descriptor = os.open(f"{local.path}/{index}", os.O_RDONLY)
        process_ids = [local.process_id, *list_children(local.process_id)]
        for _ in range(200):  # A directory is leased only after repeated use.
            os.stat(f"{local.path}/{index}")
            os.getxattr(descriptor, ACL_NAME)
        signal_processes(process_ids, signal.SIGSTOP)
        os.setxattr(f"{remote.path}/{index}", ACL_NAME, encode_acl([2002]))
        call = executor.submit(os.getxattr, descriptor, ACL_NAME)
        concurrent.futures.wait([call], 1)
        signal_processes(process_ids, signal.SIGCONT)
        if call.result() == old_acl:
            return "fgetxattr gave the old ACL after its change had returned"


run_test(check_acl)
