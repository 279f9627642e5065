"""A stopped mount that has been fenced must not serve its lost stores after another mount's write has returned.

With --control, the stores are saved before the mount stops.
"""
import mmap
import os
import signal
import subprocess

# Properties: seconds=20 timeout=170 linux=6.16
from harness import IS_CONTROL, LocalCluster, require_timing, run_test
from harness.page_cache import count_pages


def list_violations():
    cluster = LocalCluster(3, mount_options="allow_other")
    writer, mapper = cluster.mount_volume(), cluster.mount_volume()
    descriptor = os.open(f"{mapper}/file", os.O_CREAT | os.O_RDWR, 0o644)
    os.ftruncate(descriptor, 4096)
    output = os.open(f"{writer}/file", os.O_WRONLY)
    mount_pid = cluster.get_mount(mapper).process.pid
    resumer = subprocess.Popen(["sh", "-c", f"read line; sleep 2; kill -CONT {mount_pid}"], stdin=subprocess.PIPE)
    mapping = mmap.mmap(descriptor, 4096)
    mapping[:3] = b"old"
    if IS_CONTROL:
        mapping.flush()
    os.kill(mount_pid, signal.SIGSTOP)
    os.waitpid(mount_pid, os.WUNTRACED)
    pages = count_pages(descriptor)
    require_timing(IS_CONTROL or pages.dirty + pages.writeback != 0, "the stores were saved before the mount stopped")
    os.pwrite(output, b"new", 0)
    resumer.stdin.close()
    copy = os.memfd_create("copy")
    os.sendfile(copy, descriptor, 0, 3)
    resumer.wait()
    content = os.pread(copy, 3, 0)
    return [] if content == b"new" else [f"sendfile gave {content} after the write returned"]


run_test(list_violations)
