"""Holds the kernel's lock of a directory on one mount, for as long as a test needs."""
import os
import signal
import subprocess
import sys
import time

from .checks import require_within
from .files import read_file, write_file

_LISTER = """
import ctypes, mmap, os, sys
buffer = mmap.mmap(os.open(sys.argv[2], os.O_RDONLY), 4096, mmap.MAP_PRIVATE)
arguments = os.open(sys.argv[1], os.O_RDONLY), (ctypes.c_char * 4096).from_buffer(buffer), 4096
print(flush=True)
sys.stdin.readline()
ctypes.CDLL(None).getdents64(*arguments)
"""


def _wait_until_blocked(process, argument):
    """Waits until `process` stays asleep in a system call that has `argument` among its first three."""

    def read_state():
        return [read_file(f"/proc/{process.pid}/{name}").split() for name in ("syscall", "schedstat")]

    def is_blocked():
        state = read_state()
        time.sleep(0.5)
        return hex(argument).encode() in state[0][1:4] and state == read_state()

    require_within(is_blocked, 60, f"{process.args[0]} is blocked")


class DirectoryLock:
    """A listing holds the lock while its buffer's page fault waits for another mount, which is stopped."""

    def __init__(self, cluster, directory):
        self.directory, self.mount = directory, cluster.add_mount()
        buffer_name = f"/buffer-{self.mount.name}"
        write_file(cluster.mounts[0].path + buffer_name, bytes(4096))
        command = [sys.executable, "-c", _LISTER, directory, self.mount.path + buffer_name]
        self.lister = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.lister.stdout.readline()

    def acquire(self):
        """A mkdir queues for the lock, which then excludes readers too."""
        os.kill(self.mount.process_id, signal.SIGSTOP)
        os.waitid(os.P_PID, self.mount.process_id, os.WSTOPPED)
        self.lister.stdin.write(b"\n")
        _wait_until_blocked(self.lister, 4096)
        _wait_until_blocked(subprocess.Popen(["mkdir", self.directory + "/queued"], stderr=subprocess.DEVNULL), 0o777)

    def release(self):
        os.kill(self.mount.process_id, signal.SIGCONT)
