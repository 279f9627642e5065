"""Files in which a revival of set 2 replaces appended chunks with zeros."""
import errno
import os
import signal

from . import MIB, require

PATHS = [f"/f{index}" for index in range(4)]
APPEND_SIZE = 8 * MIB


def append_content(client, path, offset=0):
    file = client.open_file(path, os.O_RDWR | os.O_CREAT)
    client.library.write_range(file, b"A" * APPEND_SIZE, offset)
    client.library.close(file)


def read_content(client, path):
    return client.read_file(path, 2 * APPEND_SIZE)


def append_without_member(cluster):
    """Extends PATHS while one member of set 2 is stopped. Returns that member and the other two."""
    client = cluster.connect_client(raises_errors=True)
    for path in PATHS:
        client.library.close(client.open_file(path, os.O_RDWR | os.O_CREAT))
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    for path in PATHS:
        append_content(client, path)
    client.disconnect()
    return survivor, lost_members


def check_damage_report(cluster):
    """Returns a description of the violation if a file that has zeros is readable, or if `fsck` omits it."""
    result = cluster.run_admin("fsck")
    client = cluster.connect_client()
    readable_paths = [path for path in PATHS if read_content(client, path) != -errno.EIO]
    cluster.run_checked("fsck", "--accept", *PATHS)
    damaged_paths = [path for path in PATHS if b"\0" in read_content(client, path)]
    if set(damaged_paths) & set(readable_paths):
        return f"files with zeros were readable before their acceptance: {damaged_paths=} {readable_paths=}"
    require(damaged_paths, "the revival has damaged no file")
    omitted_count = sum(f"path: {path}\n" not in result.stdout for path in damaged_paths)
    if omitted_count or result.returncode != 1:
        return f"fsck exits with {result.returncode}, and omits {omitted_count} files that read as zeros"
