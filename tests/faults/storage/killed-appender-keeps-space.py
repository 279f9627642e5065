"""A client is killed during a long append. The chunks that it has written must be freed without another write.

With --control the file is truncated after the kill.
"""
# Properties: seconds=25 timeout=170
import os
import subprocess
import sys

from harness import IS_CONTROL, MIB, Client, LocalCluster, create_client_namespace, require, run_test, wait_until

APPEND_SIZE = 64 * MIB


def append_record(config):
    client = Client(config)
    file = client.open_file("/log", os.O_WRONLY | os.O_CREAT)
    client.library.append(file, os.urandom(APPEND_SIZE), APPEND_SIZE, None)


def check_free_space():
    cluster = LocalCluster(3, capacity="256MiB")
    root = cluster.mount_volume()

    def get_used_bytes():
        status = os.statvfs(root)
        return (status.f_blocks - status.f_bfree) * status.f_frsize

    initial_bytes = get_used_bytes()
    prefix = create_client_namespace("16mbit").prefix
    appender = subprocess.Popen([*prefix, sys.executable, __file__, "--appender", cluster.client_config])
    require(wait_until(lambda: get_used_bytes() > initial_bytes + 6 * MIB, 60), "the append wrote no chunks")
    appender.kill()
    appender.wait()
    require(os.stat(root + "/log").st_size == 0, "the append finished before the kill")
    if IS_CONTROL:
        os.truncate(root + "/log", 0)
    is_freed = wait_until(lambda: get_used_bytes() < initial_bytes + MIB, 60)
    return not is_freed and f"an empty file uses {get_used_bytes() - initial_bytes} bytes 60 s after the kill"


if "--appender" in sys.argv:
    append_record(sys.argv[-1])
else:
    run_test(check_free_space)
