"""SEEK_DATA on the mount of a snapshot finds exactly the chunks that a large sparse file had, and `shoal cp` restores
them, although the file has more ranges than its inode records, and has been changed since.
"""
# Properties: seconds=40
import errno
import os

from harness import MIB, Cluster, run_shoal, run_test

OFFSETS = [index * 3000 * MIB for index in range(300)]
BLOCK = b"x" * 4096


def list_data_offsets(path):
    """Returns the start of each range of data, or of the first thousand."""
    descriptor, offsets, offset = os.open(path, os.O_RDONLY), [], 0
    try:
        while len(offsets) < 1000:
            offsets.append(start := os.lseek(descriptor, offset, os.SEEK_DATA))
            if os.pread(descriptor, len(BLOCK), start) != BLOCK:
                return f"wrong content at offset={start}"
            if (offset := os.lseek(descriptor, start, os.SEEK_HOLE)) > start + MIB:
                return f"data from offset={start} to offset={offset}"
    except OSError as error:
        if error.errno != errno.ENXIO:
            raise
    finally:
        os.close(descriptor)
    return offsets


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    descriptor = os.open(path := cluster.mount_volume() + "/image", os.O_CREAT | os.O_WRONLY)
    for offset in OFFSETS:
        os.pwrite(descriptor, BLOCK, offset)
    os.fsync(descriptor)
    cluster.run_checked("snapshot", "create", "/", "first")
    os.ftruncate(descriptor, OFFSETS[200])
    for offset in OFFSETS[::10]:
        os.pwrite(descriptor, b"later", offset)
        os.pwrite(descriptor, b"later", offset + 7 * MIB)
    os.close(descriptor)
    if (offsets := list_data_offsets(cluster.mount_volume(options="snapshot=first") + "/image")) != OFFSETS:
        return f"the snapshot's mount gave {offsets}"
    run_shoal("cp", "--snapshot", "first", path, path + ".copy")
    return (offsets := list_data_offsets(path + ".copy")) != OFFSETS and f"the copy gave {offsets}"


run_test(check_promise)
