"""A set whose index has a table larger than its free space must accept removals, and then writes.

Release 0.2 leaves such disks. Here the index is written on a large disk, and then copied to small ones.
With --control, those disks have room for a compaction.
With --changes, each inode is first changed, which copies its record or fails with ENOSPC.
"""
# Properties: seconds=130 needs=loop variant=changes
import collections
import ctypes
import errno
import sys
import time

from harness import IS_CONTROL, MIB, Cluster, log, make_content, publish_files, run_test
from harness.full_set import move_to_small_disks

VALUE_SIZE = 50_000
KEPT_PATHS = [f"/kept{index}" for index in range(20)]
SMALL_PATHS = [f"/small{index}" for index in range(1300)]
LARGE_PATHS = [f"/large{index}" for index in range(20 if IS_CONTROL else 100)]
HAS_CHANGES = "--changes" in sys.argv


def change_inodes(client):
    """Return a description of the first call that neither succeeds nor fails with ENOSPC."""
    changes = {
        "chmod": lambda path: client.chmod(path, 0o600),
        "truncate": lambda path: client.truncate(path, 0),
        "removexattr": lambda path: client.removexattr(path, "user.b"),
        "rename": lambda path: client.rename(path + ".first", path + ".renamed", 0),
        "unlink": lambda path: client.unlink(path + ".second"),
    }
    for name, change in changes.items():
        result_counts = collections.Counter()
        for path in SMALL_PATHS:
            if (result := change(path)) not in (0, -errno.ENOSPC):
                return f"shoal_{name} of {path} returned {result}"
            result_counts[result] += 1
        log(name, dict(result_counts))


def check_promise():
    # After a restart, a removal can wait for the 34 s in which no unlinked file is freed.
    cluster = Cluster("90s", capacity=None)
    cluster.create_disk("large", 17 * 1024)
    cluster.disks.update(dict.fromkeys(("s1", "s2", "s3"), cluster.disks["large"]))
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    for path in KEPT_PATHS + SMALL_PATHS:
        client.publish_file(path)
        if HAS_CHANGES:
            client.link(path, path + ".first")
            client.link(path, path + ".second")
            client.setxattr(path, "user.b", b"b", 1, 0)
        client.setxattr(path, "user.a", make_content(path, VALUE_SIZE), VALUE_SIZE, 0)
    time.sleep(5)
    publish_files(client, LARGE_PATHS, MIB)
    time.sleep(5)
    move_to_small_disks(cluster, 256)

    remover = cluster.connect_client()
    # The first removals only add to the index. The large files then make room for its compaction.
    removed_paths = SMALL_PATHS[:300] + LARGE_PATHS + SMALL_PATHS[300:]
    if HAS_CHANGES:
        if violation := change_inodes(remover):
            return violation
        removed_paths = LARGE_PATHS
    for index, path in enumerate(removed_paths):
        if result := remover.unlink(path):
            return f"after {index} removals, shoal_unlink returned {result}; health={cluster.get_status()['health']}"
        if index % 100 == 0:
            log(f"removal {index}, free MiB:", [cluster.get_free_mib(name) for name in cluster.server_names])
    if result := remover.publish_file("/new", bytes(MIB)):
        return f"after the removals, shoal_publish returned {result}"
    if HAS_CHANGES and (result := remover.chmod(SMALL_PATHS[-1], 0o400)):
        return f"after the removals, shoal_chmod returned {result}"
    value = ctypes.create_string_buffer(VALUE_SIZE)
    for path in KEPT_PATHS:
        client.getxattr(path, "user.a", value, VALUE_SIZE)
        if value.raw != make_content(path, VALUE_SIZE):
            return f"the extended attribute of {path} has changed"


run_test(check_promise)
