"""Runs many kinds of operations through two mounts. Usage: log_workload.py DIRECTORY SAME_DIRECTORY_ON_OTHER_MOUNT"""
import fcntl
import mmap
import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MIB = 1 << 20


def change_names(directory, other_directory):
    for name, file_count in (("wide", 40), ("removed", 24), ("narrow", 4)):
        (directory / name).mkdir()
        for index in range(file_count):
            (directory / name / f"file-{index}").write_text(f"{name} {index}\n" * (1 + index * 4))
        os.listdir(other_directory / name)
    for index in range(8):
        child = directory / f"child-{index}"
        child.mkdir()
        assert not (other_directory / child.name / "moved").exists()
        (directory / f"wide/file-{index}").rename(child / "moved")
        (other_directory / f"wide/file-{index + 8}").rename(other_directory / f"wide/file-{index + 16}")
        os.link(child / "moved", directory / f"wide/link-{index}")
        (child / "symlink").symlink_to("moved")
        os.setxattr(child / "moved", "user.index", b"%d" % index)
        os.chmod(other_directory / child.name / "moved", 0o4750)
        os.utime(child, (index, index))
        child.rename(directory / "narrow" / child.name)
    os.removexattr(directory / "wide/link-0", "user.index")
    os.mkfifo(directory / "fifo")
    shutil.rmtree(other_directory / "removed")


def append_records(path):
    with open(path, "ab", buffering=0) as file:
        for size in (10, 5000, 150_000):
            file.write(b"a" * size)


def change_content(path, other_path, size):
    with open(path, "w+b", buffering=0) as file, open(other_path, "r+b", buffering=0) as other_file:
        file.truncate(size)
        for offset in range(0, size, size // 7):
            os.pwrite(file.fileno(), b"%-700d" % offset, offset)
            os.pwrite(other_file.fileno(), b"overwrite", offset + 100)
        for index in range(80):  # Fragments one chunk.
            os.pwrite(file.fileno(), b"%d" % index, size - 9000 + index * 50)
            os.fsync(file.fileno())
        for holder in (file, other_file):
            fcntl.flock(holder, fcntl.LOCK_SH)
            fcntl.lockf(holder, fcntl.LOCK_EX, 100, 50)
            with mmap.mmap(holder.fileno(), size) as mapping:
                mapping[size // 2] = mapping[5] = holder.fileno()
                os.pwrite(file.fileno(), b"write to a mapped page", 20)
                mapping.flush()
            fcntl.lockf(holder, fcntl.LOCK_UN, 100, 50)
        with ThreadPoolExecutor() as executor:
            list(executor.map(append_records, (path, other_path)))
        other_file.truncate(size // 2 + 1)
        file.truncate(size)
        os.pwrite(file.fileno(), b"after the truncation", size - 10)


def main():
    directory, other_directory = map(Path, sys.argv[1:])
    directory.mkdir()
    change_names(directory, other_directory)
    for name, size in (("small", 40_000), ("striped", 9 * MIB), ("unlinked", 5 * MIB)):
        change_content(directory / name, other_directory / name, size)
    with open(directory / "unlinked", "r+b", buffering=0) as file:
        (other_directory / "unlinked").unlink()
        file.write(b"after the unlink")


main()
