"""A load must not give old bytes after another mount's write has returned, although its watchdog is stopped too.

With --control, only the mount is stopped.
"""
# Properties: seconds=15 timeout=170 linux=6.5
import mmap
import os
import signal
import subprocess
import time

from harness import IS_CONTROL, LocalCluster, list_children, require_timing, run_test, write_file
from harness.page_cache import count_pages


def check_load():
    cluster = LocalCluster(3)
    writer, mapper = cluster.add_mount(), cluster.add_mount()
    write_file(writer.path + "/file", b"old")
    process_ids = [*([] if IS_CONTROL else list_children(mapper.process_id)), mapper.process_id]
    command = f"read line; sleep 3; kill -CONT {' '.join(map(str, process_ids))}"
    resumer = subprocess.Popen(["sh", "-c", command], stdin=subprocess.PIPE)
    descriptor = os.open(mapper.path + "/file", os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
    assert mapping[:] == b"old"
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    time.sleep(0.5)  # A thread stops only after its invalidation has returned.
    require_timing(IS_CONTROL or count_pages(descriptor).cached != 0, "the watch expired before the watchdog stopped")
    os.pwrite(os.open(writer.path + "/file", os.O_WRONLY), b"new", 0)
    resumer.stdin.close()
    content = mapping[:]
    resumer.wait()
    return content != b"new" and f"a load gave {content} after the write returned"


run_test(check_load)
