"""A write to a mapped file is durable on return, also with write_behind (F13, docs/caching.md).

Trigger: no page of the mapping has been used yet. With --control, one has.
"""
# Properties: seconds=20
import mmap
import os
import signal
import threading

from harness import IS_CONTROL, Cluster, get_call_result, read_file, run_test, signal_processes


def check_promise():
    cluster = Cluster("30s")
    cluster.create_volume(3)
    mount, other_root = cluster.add_mount(options="write_behind"), cluster.mount_volume()
    descriptor = os.open(mount.path + "/file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"first\n")
    os.fsync(descriptor)
    mapping = mmap.mmap(descriptor, 0)
    if IS_CONTROL:
        mapping.read(1)
    threading.Timer(1, mount.process.kill).start()
    server_ids = [node.process.pid for node in cluster.list_nodes("server")]
    signal_processes(server_ids, signal.SIGSTOP)
    result = get_call_result(os.write, descriptor, b"last\n")
    mount.process.kill()
    mount.process.wait()
    signal_processes(server_ids, signal.SIGCONT)
    content = read_file(other_root + "/file")
    return result == "success" and f"the write returned during the pause; after the kill the file has {content}"


run_test(check_promise)
