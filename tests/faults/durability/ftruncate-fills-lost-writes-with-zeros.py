"""After a mount has lost buffered writes, the writer's ftruncate must not put zeros in their place.

Another mount's append during a partition loses them.
"""
# Properties: seconds=25
import os

from harness import Cluster, get_call_result, log, read_file, run_test
from harness.buffering import CONFLICTING_LINE, MountHost, lose_write, open_tail

FINAL_SIZE = 32


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    path, mount = cluster.mount_volume() + "/output", cluster.add_mount(options="allow_other,write_behind")
    host = MountHost(mount)
    descriptor = os.open(mount.path + "/output", os.O_CREAT | os.O_WRONLY)
    open_tail(descriptor)
    lose_write(host, path, os.write, descriptor, b"last\n")
    result = get_call_result(os.ftruncate, descriptor, FINAL_SIZE)
    os.removexattr(path, "system.shoal.incomplete")
    log(description := f"ftruncate gave {result}, and the accepted file has {read_file(path)}")
    return (result, read_file(path)) != ("EIO", b"first\n" + CONFLICTING_LINE) and description


run_test(check_promise)
