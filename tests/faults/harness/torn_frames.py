"""An invalid last log frame that has no proof of being incomplete."""
import glob
import os

from . import read_file

BLOCK_SIZE, SECTOR_SIZE = 4096, 512
FRAME_MAGIC, FRAME_SIZE_OFFSET = b"SHOALOG\x01", 72


def find_log_end(node):
    """Returns the path of the last frame's segment, and the offset after that frame."""
    for path in sorted(glob.glob(node.data_directory + "/segments/*-0*"), reverse=True):
        content = read_file(path)
        for offset in reversed(range(0, len(content), BLOCK_SIZE)):
            if content.startswith(FRAME_MAGIC, offset):
                return path, offset + int.from_bytes(content[offset + FRAME_SIZE_OFFSET:][:8], "big")
    raise FileNotFoundError(f"{node.name} has no log frame")


def append_torn_frame(node):
    path, offset = find_log_end(node)
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), (bytes(SECTOR_SIZE) + b"x" * SECTOR_SIZE).ljust(BLOCK_SIZE, b"\0"), offset)
