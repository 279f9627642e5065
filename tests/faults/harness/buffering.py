"""Bursts that open a file's tail, and a fault that loses its buffered writes (docs/caching.md)."""
import concurrent.futures
import multiprocessing
import os

from .checks import get_call_result, require_timing
from .files import read_file
from .network import format_set, list_local_ports, set_drop_rules

LIBRARY_GROUP_ID = 4321
CONFLICTING_LINE = b"other\n"


def _split_content(content):
    return content[:1], content[1:2], content[2:]


def open_tail(descriptor, content=b"first\n"):
    """Writes `content` in three calls. With write_behind, the next writes within 1 s are then buffered."""
    for part in _split_content(content):
        os.write(descriptor, part)


def open_library_tail(library, file, content=b"first\n", offset=0):
    """As open_tail, for a file with O_WRITE_BEHIND."""
    for part in _split_content(content):
        offset += library.check_result(library.write_range(file, part, offset))


def require_buffered(function, *arguments):
    """Makes a write while no server can answer it, and returns its result."""
    write = concurrent.futures.ThreadPoolExecutor(1).submit(function, *arguments)
    require_timing(concurrent.futures.wait([write], 3).done, "the write was not buffered")
    return write.result()


class MountHost:
    """Partitions `mount` once. Create it before opening a file: a later child's exec would close and sync it."""

    def __init__(self, mount):
        self.connection, helper_connection = multiprocessing.Pipe()

        def run_steps():
            for step in mount.start_partition, mount.end_partition:
                helper_connection.recv()
                helper_connection.send(step())

        multiprocessing.Process(target=run_steps, daemon=True).start()

    def run_step(self):
        self.connection.send(None)
        self.connection.recv()

    start_partition = end_partition = run_step


class LibraryHost:
    """Partitions the library clients that the test's process connects from now on. Start all programs first."""

    def __init__(self):
        os.setegid(LIBRARY_GROUP_ID)

    def start_partition(self):
        ports = format_set([1, *list_local_ports(os.getpid())])
        set_drop_rules(f"meta skgid {LIBRARY_GROUP_ID}", f"tcp sport {ports}", f"tcp dport {ports}")

    def end_partition(self):
        set_drop_rules()


def lose_write(host, other_path, function, *arguments):
    """Cuts `host` off before a buffered write, and appends to the file through another mount. That takes 12 s."""
    host.start_partition()
    require_buffered(function, *arguments)
    with open(other_path, "ab") as file:
        file.write(CONFLICTING_LINE)
    host.end_partition()


def find_readable_size(path):
    """Returns None if the file is incomplete."""
    return None if get_call_result(lambda: os.close(os.open(path, os.O_RDONLY))) == "EIO" else len(read_file(path))
