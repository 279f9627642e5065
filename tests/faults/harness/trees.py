"""Comparable descriptions of directory trees."""
import hashlib
import os
import stat
import subprocess

from .files import read_file
from .processes import SHOAL

DAY = 86400
ODD_NAMES = ["-n", "#c", ";c", " s ", "line\nbreak", "back\\slash", "*", "[a,b]", ".dot", "é", "\udcff", "n" * 255]


def describe_tree(root):
    """Returns, by relative path, everything that a snapshot or its restored copy must preserve."""
    descriptions, first_paths = {}, {}
    for directory, directory_names, file_names in os.walk(root, onerror=raise_error):
        directory_names.sort()
        for path in sorted(os.path.join(directory, name) for name in directory_names + file_names):
            status, relative_path = os.lstat(path), os.path.relpath(path, root)
            description = [status.st_mode, status.st_uid, status.st_gid]
            if stat.S_ISLNK(status.st_mode):
                description.append(os.readlink(path))
            else:
                description.append({name: os.getxattr(path, name) for name in os.listxattr(path)})
            if stat.S_ISREG(status.st_mode):
                description += [status.st_size, status.st_mtime_ns, hashlib.sha256(read_file(path)).hexdigest()]
                description.append(first_paths.setdefault(status.st_ino, relative_path))
            descriptions[relative_path] = description
    return descriptions


def list_files(root):
    """Returns the status of each entry that is no directory, by path."""
    paths = (
        os.path.join(directory, name)
        for directory, directory_names, file_names in os.walk(root, onerror=raise_error)
        for name in directory_names + file_names
    )
    return {path: status for path in paths if not stat.S_ISDIR((status := os.lstat(path)).st_mode)}


def read_nul_list(*arguments, **options):
    """Runs a shoal command with --print0, which must succeed."""
    output = subprocess.run([SHOAL, *arguments, "--print0"], stdout=subprocess.PIPE, check=True, **options).stdout
    return [os.fsdecode(item) for item in output.split(b"\0")[:-1]]


def find_paths(*arguments):
    return read_nul_list("find", "--quiet", *arguments)


def raise_error(error):
    raise error


def compare_trees(description, actual, expected):
    """Returns a list with one problem, or an empty one."""
    paths = sorted(path for path in actual.keys() | expected.keys() if actual.get(path) != expected.get(path))
    if not paths:
        return []
    path = paths[0]
    return [f"{description}: {len(paths)} paths differ; {path} is {actual.get(path)}, not {expected.get(path)}"]
