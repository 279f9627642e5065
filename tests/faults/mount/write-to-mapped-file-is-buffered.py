"""A write to a file with a mapped page is durable on return, also within a burst (F13, docs/caching.md)."""
# Properties: seconds=20
import mmap
import os
import signal
import threading

from harness import Cluster, get_call_result, run_test, signal_processes
from harness.buffering import find_readable_size, open_tail


def check_promise():
    cluster = Cluster("30s")
    cluster.create_volume(3)
    mount, other_root = cluster.add_mount(options="write_behind"), cluster.mount_volume()
    descriptor = os.open(mount.path + "/file", os.O_RDWR | os.O_CREAT)
    open_tail(descriptor)
    mapping = mmap.mmap(descriptor, 0)
    mapping.read(1)
    open_tail(descriptor)
    threading.Timer(1, mount.process.kill).start()
    server_ids = [node.process.pid for node in cluster.list_nodes("server")]
    signal_processes(server_ids, signal.SIGSTOP)
    result = get_call_result(os.write, descriptor, b"last\n")
    mount.process.kill()
    mount.process.wait()
    signal_processes(server_ids, signal.SIGCONT)
    size = find_readable_size(other_root + "/file")
    return (result == "success" or size is None) and f"the write gave {result} during the pause, and then {size=}"


run_test(check_promise)
