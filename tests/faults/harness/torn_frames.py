"""A log write that a power loss has interrupted."""
import glob
import os

from . import read_file

BLOCK_SIZE, SECTOR_SIZE = 4096, 512


def append_torn_frame(node):
    paths = sorted(glob.glob(node.data_directory + "/segments/*-0*"))
    path, size = [(path, size) for path in paths if (size := len(read_file(path).rstrip(b"\0")))][-1]
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"x" * SECTOR_SIZE, size + -size % BLOCK_SIZE + SECTOR_SIZE)
