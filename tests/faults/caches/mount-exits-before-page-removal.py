"""A mount that is the first process of a container gets SIGTERM while its watchdog is slow.

Promise: file content is coherent across mappings (docs/page-cache.md). The exit of that process kills the watchdog, so
the mount must wait until the pages are removed.

Trigger: the watchdog is paused for 2 s. With --control, it is not.
"""
# Properties: seconds=10
import mmap
import os
import signal
import time

from harness import IS_CONTROL, Cluster, require, run_test, write_file
from harness.processes import list_children


def check_promise():
    cluster = Cluster("30s")
    cluster.create_volume(3)
    remote = cluster.mount_volume()
    mount = cluster.add_mount(prefix=["unshare", "-p", "-f"])
    write_file(remote + "/index", b"a")
    with open(mount.path + "/index", "rb") as file:
        mapping = mmap.mmap(file.fileno(), 1, prot=mmap.PROT_READ)
    require(mapping[:] == b"a", "the mapping has wrong content")

    (watchdog_id,) = list_children(mount.process_id)
    if not IS_CONTROL:
        os.kill(watchdog_id, signal.SIGSTOP)
    os.kill(mount.process_id, signal.SIGTERM)
    time.sleep(2)
    if mount.process.poll() is None:
        os.kill(watchdog_id, signal.SIGCONT)
    mount.process.wait(60)
    with open(remote + "/index", "r+b", buffering=0) as file:
        file.write(b"b")
    if (process_id := os.fork()) == 0:
        os._exit(mapping[0])
    exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    return exit_code != -signal.SIGBUS and f"after the mount's exit, a load gave {exit_code=}, not SIGBUS"


run_test(check_promise)
