"""Bindings of libshoal."""
import ctypes
import os
import struct

from .processes import BUILD_DIRECTORY

LONG_RESULT_FUNCTIONS = {
    "pread", "pwrite", "pwrite_ordered", "append", "seek", "getxattr", "fgetxattr", "listxattr", "readlink",
}


def convert_argument(value):
    return value.encode() if isinstance(value, str) else ctypes.c_long(value) if isinstance(value, int) else value


def parse_times(status):
    return tuple(seconds * 10**9 + nanoseconds for seconds, nanoseconds in struct.iter_unpack("qq", status[88:120]))


class Library:
    """library.NAME(...) calls shoal_NAME(...). An error is a negative errno, or an OSError if `raises_errors`."""

    O_WRITE_BEHIND = 0x40000000

    def __init__(self, raises_errors=False):
        self.raises_errors = raises_errors
        self.functions = ctypes.CDLL(BUILD_DIRECTORY + "/lib/libshoal.so")
        self.functions.shoal_get_last_error.restype = ctypes.c_char_p

    def __getattr__(self, name):
        function = getattr(self.functions, "shoal_" + name)
        function.restype = ctypes.c_long if name in LONG_RESULT_FUNCTIONS else ctypes.c_int

        def call_function(*arguments):
            result = function(*map(convert_argument, arguments))
            return self.check_result(result) if self.raises_errors else result

        setattr(self, name, call_function)
        return call_function

    def get_last_error(self):
        return self.functions.shoal_get_last_error().decode(errors="replace")

    def check_result(self, result):
        if result < 0:
            raise OSError(-result, self.get_last_error())
        return result

    def get_times(self, file):
        """Returns (mtime, ctime) in nanoseconds, or raises OSError."""
        self.check_result(self.fstat(file, buffer := ctypes.create_string_buffer(256)))
        return parse_times(buffer)

    def write_range(self, file, content, offset):
        return self.pwrite(file, content, len(content), offset)

    def read_range(self, file, length, offset=0):
        buffer = ctypes.create_string_buffer(length)
        return ctypes.string_at(buffer, self.check_result(self.pread(file, buffer, length, offset)))


class Client:
    """client.NAME(...) calls shoal_NAME(client, ...), and reports errors as Library does."""

    def __init__(self, config_path, raises_errors=False):
        self.library = Library(raises_errors)
        self.handle = ctypes.c_void_p()
        self.library.check_result(self.library.connect(config_path, 30000, ctypes.byref(self.handle)))

    def __getattr__(self, name):
        return lambda *arguments: getattr(self.library, name)(self.handle, *arguments)

    def publish_file(self, path, content=b""):
        return self.publish(path, content, len(content), 0o644, 0)

    def open_file(self, path, flags):
        """Returns the handle, or raises OSError."""
        file = ctypes.c_void_p()
        self.library.check_result(self.open(path, flags, 0o644, ctypes.byref(file)))
        return file

    def stat_path(self, path):
        """Returns (result, inode number, link count, mode)."""
        buffer = ctypes.create_string_buffer(256)
        result = self.stat(path, buffer)
        if os.uname().machine == "x86_64":
            return (result, *struct.unpack_from("8xQQI", buffer))
        inode_number, mode, link_count = struct.unpack_from("8xQII", buffer)
        return result, inode_number, link_count, mode

    def get_times(self, path):
        """Returns (mtime, ctime) in nanoseconds, or raises OSError."""
        self.library.check_result(self.lstat(path, buffer := ctypes.create_string_buffer(256)))
        return parse_times(buffer)

    def get_inode_number(self, path):
        result, inode_number, _, _ = self.stat_path(path)
        return result or inode_number

    def read_file(self, path, max_size=3 << 20):
        file, buffer = ctypes.c_void_p(), ctypes.create_string_buffer(max_size)
        if (result := self.open(path, os.O_RDONLY, 0, ctypes.byref(file))) < 0:
            return result
        result = self.library.pread(file, buffer, max_size, 0)
        self.library.close(file)
        return result if result < 0 else ctypes.string_at(buffer, result)

    def write_file(self, path, content, offset=0):
        """Writes in place, and syncs."""
        file = ctypes.c_void_p()
        if (result := self.open(path, os.O_WRONLY, 0, ctypes.byref(file))) < 0:
            return result
        result = self.library.pwrite(file, content, len(content), offset)
        return min(result, self.library.fsync(file), self.library.close(file))

    def list_directory(self, path):
        """Returns (result, names)."""
        stream, entry, names = ctypes.c_void_p(), ctypes.create_string_buffer(272), []
        if (result := self.opendir(path, ctypes.byref(stream))) < 0:
            return result, names
        while (result := self.library.readdir(stream, entry)) == 1:
            names.append(entry.raw[12:].split(b"\0")[0].decode())
        self.library.closedir(stream)
        return result, names
