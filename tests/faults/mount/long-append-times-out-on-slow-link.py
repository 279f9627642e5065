"""One append takes longer than request_timeout over a slow link that makes steady progress. It must succeed.

With --control the same write is made without O_APPEND.
"""
# Properties: seconds=35 timeout=170
import os

from harness import IS_CONTROL, MIB, LocalCluster, create_client_namespace, get_call_result, run_test

APPEND_SIZE = 48 * MIB


def check_append():
    cluster = LocalCluster(3)
    prefix = create_client_namespace("16mbit").prefix
    root = cluster.mount_volume(prefix=prefix, config=cluster.write_client_config("10s"))
    descriptor = os.open(root + "/log", os.O_WRONLY | os.O_CREAT | (0 if IS_CONTROL else os.O_APPEND))
    result = get_call_result(os.write, descriptor, os.urandom(APPEND_SIZE))
    size = os.fstat(descriptor).st_size
    return (result, size) != ("success", APPEND_SIZE) and f"the write gave {result}, with st_size={size}"


run_test(check_append)
