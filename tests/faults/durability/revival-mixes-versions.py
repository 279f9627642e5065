"""The survivor misses one change of each large file, made through a mount by one of several system calls.
After the recovery, each file must give EIO or have one whole version. With --control, the survivor misses nothing.
"""
# Properties: seconds=30
import ctypes
import errno
import itertools
import mmap
import os
import signal

from harness import IS_CONTROL, MIB, Cluster, log, make_directory_on_set, require, run_test, write_file

FILE_SIZE = 6 * MIB
OLD_CONTENT, NEW_CONTENT = b"o" * FILE_SIZE, b"n" * FILE_SIZE
PUNCH_HOLE_FLAGS = 3


class OpenFile:
    def __init__(self, path, change):
        write_file(path, OLD_CONTENT)
        self.change = change
        self.descriptor = os.open(path, os.O_RDWR | (os.O_APPEND if change == "append" else 0))
        if change in ("store-to-old-mapping", "write-beside-mapping"):
            self.mapping = mmap.mmap(self.descriptor, FILE_SIZE)
            self.store_content(OLD_CONTENT)

    def store_content(self, content):
        self.mapping[:] = content
        self.mapping.flush()

    def apply_change(self):
        """Returns the new content."""
        if self.change == "store-to-new-mapping":
            self.mapping = mmap.mmap(self.descriptor, FILE_SIZE)
        if self.change.startswith("store"):
            self.store_content(NEW_CONTENT)
        elif self.change == "truncate":
            os.ftruncate(self.descriptor, 0)
            os.ftruncate(self.descriptor, FILE_SIZE)
        elif self.change == "punch-hole":
            arguments = PUNCH_HOLE_FLAGS, ctypes.c_long(0), ctypes.c_long(FILE_SIZE)
            require(ctypes.CDLL(None).fallocate(self.descriptor, *arguments) == 0, "fallocate failed")
        else:
            os.write(self.descriptor, NEW_CONTENT)
        os.fsync(self.descriptor)
        return os.pread(self.descriptor, 2 * FILE_SIZE, 0)


def check_versions():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    client, mount_point = cluster.connect_client(raises_errors=True), cluster.mount_volume()
    directories = [make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2)]
    changes = ["write", "append", "truncate", "punch-hole"]
    changes += ["store-to-new-mapping", "store-to-old-mapping", "write-beside-mapping"]
    files = {}
    for directory, change, index in itertools.product(directories, changes, range(2)):
        files[path] = OpenFile(mount_point + (path := f"{directory}/{change}{index}"), change)
    client.publish_file(directories[1] + "/last-command")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    if not IS_CONTROL:
        survivor.stop(signal.SIGTERM)
    new_hashes = {path: hash(file.apply_change()) for path, file in files.items()}
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    client, results = cluster.connect_client(), {}
    for path, new_hash in new_hashes.items():
        versions = {hash(-errno.EIO): "EIO", hash(OLD_CONTENT): "old", new_hash: "new"}
        results[path] = versions.get(hash(client.read_file(path, 3 * FILE_SIZE)), "mixed")
    log(results)
    return [f"{path} mixes two versions" for path, result in results.items() if result == "mixed"]


run_test(check_versions)
