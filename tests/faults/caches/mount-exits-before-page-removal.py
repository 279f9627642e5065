"""A mount that is the first process of a container gets SIGTERM while its watchdog is slow.

Promise: file content is coherent across mappings (docs/page-cache.md). The exit of that process kills the watchdog, so
the mount must wait until the pages are removed.

Trigger: the watchdog is paused for 2 s. With --control, it is not. With --crash, the serving process gets SIGKILL
instead, as from the OOM killer. The container has an unrelated process, which must not delay its end.
With --shell, the first process is a shell that exits with the mount.
"""
# Properties: seconds=10 variant=crash,shell
import mmap
import os
import signal
import sys
import time

from harness import IS_CONTROL, Cluster, read_file, require, run_test, write_file
from harness.processes import list_children

IS_CRASH = "--crash" in sys.argv
HAS_SHELL = "--shell" in sys.argv


def check_promise():
    cluster = Cluster("30s")
    cluster.create_volume(3)
    remote = cluster.mount_volume()
    script = '"$@"; exit $?' if HAS_SHELL else 'sleep 600 & exec "$@"'
    mount = cluster.add_mount(prefix=["unshare", "-p", "-f", "sh", "-c", script, "sh"])
    write_file(remote + "/index", b"a")
    with open(mount.path + "/index", "rb") as file:
        mapping = mmap.mmap(file.fileno(), 1, prot=mmap.PROT_READ)
    require(mapping[:] == b"a", "the mapping has wrong content")

    (watchdog_id,) = [
        child_id for child_id in list_children(mount.process_id) if read_file(f"/proc/{child_id}/comm") != b"sleep\n"
    ]
    if not IS_CONTROL:
        os.kill(watchdog_id, signal.SIGSTOP)
    if IS_CRASH:
        os.kill(mount.process_id, signal.SIGKILL)
    else:
        os.kill(mount.process_id if HAS_SHELL else list_children(mount.process.pid)[0], signal.SIGTERM)
    time.sleep(2)
    if mount.process.poll() is None:
        os.kill(watchdog_id, signal.SIGCONT)
    mount_exit_code = mount.process.wait(60)
    with open(remote + "/index", "r+b", buffering=0) as file:
        file.write(b"b")
    if (process_id := os.fork()) == 0:
        os._exit(mapping[0])
    exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    if exit_code != -signal.SIGBUS:
        return f"after the mount's exit, a load gave {exit_code=}, not SIGBUS"
    return mount_exit_code != (128 + signal.SIGKILL if IS_CRASH else 0) and f"the container gave {mount_exit_code=}"


run_test(check_promise)
