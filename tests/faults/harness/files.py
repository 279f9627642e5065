"""File content, disks and damage to them."""
import ctypes
import glob
import hashlib
import json
import mmap
import os
import struct

from .checks import MIB, TEST_DIRECTORY, SetupError, get_call_result
from .processes import USER_ID, run_command


def make_content(path, size):
    return hashlib.shake_128(path.encode()).digest(size)


def write_file(path, content):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as file:
        file.write(content)


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def reads_through_page_cache(path):
    """Returns False if a read-only open of `path` gives direct I/O, whose mmap removes the file's pages."""
    residency = ctypes.c_ubyte()
    with open(path, "rb") as file:
        for _ in range(100):  # An expired watch removes the page too.
            os.pread(file.fileno(), 1, 0)
            with mmap.mmap(file.fileno(), 1, mmap.MAP_PRIVATE) as mapping:
                address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
                if ctypes.CDLL(None).mincore(address, ctypes.c_size_t(1), ctypes.byref(residency)) != 0:
                    raise SetupError(f"mincore of {path} failed")
            if residency.value & 1:
                return True
    return False


def write_settings(path, settings):
    """Replaces the TOML file `path` atomically, and returns `path`. Omits the settings whose value is None."""
    with open(new_path := f"{path}.{os.getpid()}", "w") as file:
        file.writelines(f"{key} = {json.dumps(value)}\n" for key, value in settings.items() if value is not None)
    os.rename(new_path, path)
    return path


def make_user_directory(parent=TEST_DIRECTORY):
    """Returns the path of a directory in `parent` that USER_ID owns. Creates it if it is missing."""
    if not os.path.exists(path := parent + "/project"):
        os.mkdir(path)
        os.chown(path, USER_ID, USER_ID)
    return path


def create_disk(path, size_mib, file_system="ext4"):
    """Mounts a new ext4 or xfs `file_system` at `path`, from the image `path`.img."""
    os.makedirs(path)
    run_command("truncate", "-s", f"{size_mib}M", path + ".img")
    options = ["-m", "0", "-b", "4096"] if file_system == "ext4" else []
    run_command(f"mkfs.{file_system}", "-q", *options, path + ".img")
    run_command("mount", "-o", "loop", path + ".img", path)
    return path


def fill_disk(descriptor):
    """Extends the file until its file system has no free block."""
    for size in MIB, 4096:
        while get_call_result(os.posix_fallocate, descriptor, os.fstat(descriptor).st_size, size) == "success":
            pass


def flip_bit(path, offset):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def locate_content(node, content):
    """Returns the path and the offset of the node's stored copy of `content`."""
    for path in glob.glob(node.data_directory + "/segments/*"):
        if (offset := read_file(path).find(content[:64])) >= 0:
            return path, offset
    raise SetupError(f"{node.name} does not store the content")


def flip_bit_in_content(node, content):
    path, offset = locate_content(node, content)
    flip_bit(path, offset + 100)


def erase_content(node, content):
    path, offset = locate_content(node, content)
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes(len(content)), offset)


def remove_host_marks(data_directory=""):
    """Has the effect of a reboot on the marks in the test's private /dev/shm: on all, or on that of data_directory."""
    for path in glob.glob("/dev/shm/shoal-*/*"):
        if data_directory.encode() + b"\0" in read_file(path):
            os.remove(path)


def encode_acl(user_ids, group_permissions=0):
    """Returns the extended attribute of an ACL that gives the owner and `user_ids` all permissions."""
    users = [(2, 7, user_id) for user_id in sorted(user_ids)]
    entries = [(1, 7, -1), *users, (4, group_permissions, -1), (0x10, 7, -1), (0x20, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
