"""A revived set's index exceeds its free space. Removals of files from before the revival may fail with ENOSPC at
first, but `fsck --repair` must succeed, and then removals and writes.
With --control, a repair also precedes the removals.
"""
# Properties: seconds=110 needs=loop
import errno

from harness import IS_CONTROL, MIB, Cluster, log, make_content, publish_files, require, require_within, run_test
from harness.full_set import move_to_small_disks

VALUE_SIZE = 50_000
SMALL_PATHS = [f"/small{index}" for index in range(1300)]
LARGE_PATHS = [f"/large{index}" for index in range(100)]


def check_promise():
    # After a restart, a removal can wait for the 34 s in which no unlinked file is freed.
    cluster = Cluster("90s", capacity=None)
    cluster.create_disk("large", 17 * 1024)
    cluster.disks.update(dict.fromkeys(("s1", "s2", "s3"), cluster.disks["large"]))
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    for path in SMALL_PATHS:
        client.publish_file(path)
        client.setxattr(path, "user.a", make_content(path, VALUE_SIZE), VALUE_SIZE, 0)
    publish_files(client, LARGE_PATHS, MIB)
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(1))
    cluster.revive_set(1, survivor, lost_members)
    require(cluster.wait_until_healthy(180), "the revived set is not healthy")
    if IS_CONTROL:
        cluster.run_checked("fsck", "--repair")
    move_to_small_disks(cluster, 256)

    remover, refused_paths = cluster.connect_client(), []
    for index, path in enumerate(SMALL_PATHS[:300] + LARGE_PATHS + SMALL_PATHS[300:]):
        if (result := remover.unlink(path)) == -errno.ENOSPC:
            refused_paths.append(path)
        elif result:
            return f"after {index} removals, shoal_unlink returned {result}"
    log(f"{len(refused_paths)} refused, free MiB:", [cluster.get_free_mib(name) for name in cluster.server_names])
    if cluster.run_admin("fsck", "--repair").returncode != 0:
        return "the repair failed"
    # The set learns of the repair asynchronously, and frees the records with a compaction.
    for path in refused_paths:
        require_within(lambda: remover.unlink(path) == 0, 120, f"the removal of {path} after the repair")
    require_within(lambda: remover.publish_file("/new", bytes(MIB)) == 0, 120, "a write after the repair")


run_test(check_promise)
