"""One interface for a mount, a libshoal client and a local directory, and the record of a worker."""
import ctypes
import errno
import json
import os
import stat
import struct
import time

from harness import TEST_DIRECTORY, Client, Library

RECORD_DIRECTORY = TEST_DIRECTORY + "/records"
STOP_PATH = TEST_DIRECTORY + "/stop"
SHORT_TIMEOUT_CLIENTS = ["m3", "l1"]
LIGHT_LOAD_PATH = TEST_DIRECTORY + "/light-load"  # If it exists, the workers pause after each call.


class Record:
    """Appends one JSON object for each call. Times are those of time.time()."""

    def __init__(self, name, has_pauses=False):
        self.has_pauses = has_pauses
        os.makedirs(RECORD_DIRECTORY, exist_ok=True)
        self.descriptor = os.open(f"{RECORD_DIRECTORY}/{name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def add_line(self, **fields):
        os.write(self.descriptor, json.dumps(fields).encode() + b"\n")

    def run_call(self, function, **fields):
        """Returns the recorded line, which has the `result` of `function` or the name of its errno as `error`."""
        line = dict(fields, start=time.time(), result=None, error=None)
        try:
            line["result"] = function()
        except OSError as error:
            line |= dict(error=errno.errorcode[error.errno], message=error.strerror)
        line["end"] = time.time()
        self.add_line(**line)
        if self.has_pauses:
            time.sleep(min(0.02 + 8 * (line["end"] - line["start"]), 1))
        return line


def get_config_path(client_name):
    return f"{TEST_DIRECTORY}/client{'-short' * (client_name in SHORT_TIMEOUT_CLIENTS)}.toml"


def is_running():
    return not os.path.exists(STOP_PATH)


class PosixClient:
    def __init__(self, name, root):
        self.name, self.root = name, root

    def open_file(self, path, flags):
        return os.open(self.root + path, flags, 0o644)

    def get_size(self, file):
        return os.fstat(file).st_size

    def get_attributes(self, path):
        status = os.stat(self.root + path)
        return describe_attributes(status.st_mode, status.st_nlink, status.st_size)

    def list_names(self, path):
        return sorted(os.listdir(self.root + path))

    def change_path(self, operation, *arguments):
        """Calls mkdir, rmdir, unlink, rename, link, chmod or truncate."""
        getattr(os, operation)(*(self.root + item if isinstance(item, str) else item for item in arguments))

    write_range, read_range, sync_file, close_file = os.pwrite, os.pread, os.fsync, os.close


class LibraryClient:
    def __init__(self, name):
        self.name, self.client = name, Client(get_config_path(name), raises_errors=True)
        library = self.client.library
        self.write_range, self.read_range = library.write_range, library.read_range
        self.sync_file, self.close_file = library.fsync, library.close

    def open_file(self, path, flags):
        return self.client.open_file(path, flags | (Library.O_WRITE_BEHIND if flags & os.O_EXCL else 0))

    def get_size(self, file):
        self.client.library.fstat(file, buffer := ctypes.create_string_buffer(256))
        return struct.unpack_from("48xq", buffer)[0]

    def get_attributes(self, path):
        self.client.stat(path, buffer := ctypes.create_string_buffer(256))
        link_count, mode, size = struct.unpack_from("16xQI20xq", buffer)  # The layout of x86-64.
        return describe_attributes(mode, link_count, size)

    def list_names(self, path):
        return sorted(set(self.client.list_directory(path)[1]) - {".", ".."})

    def change_path(self, operation, *arguments):
        getattr(self.client, operation)(*arguments, *[0] * (operation == "rename"))


def describe_attributes(mode, link_count, size):
    return [mode] if stat.S_ISDIR(mode) else [mode, link_count, size]


def connect_client(name):
    """A name that starts with m is a mount, whose current mount point is a symbolic link's target."""
    return PosixClient(name, f"{TEST_DIRECTORY}/current-{name}") if name[0] == "m" else LibraryClient(name)


def use_file(client, path, flags, function):
    file = client.open_file(path, flags)
    try:
        return function(file)
    finally:
        client.close_file(file)
