"""A full set must accept renames to longer names within 1/8 of its reserve. A refused one must have no effect,
and holes and unlinks must work afterwards. So must renames to shorter names, if they are repeated after ENOSPC.

With --unlink, another program takes all free space, and one of a file's two links must be removable.
With --control, the set is not filled.
"""
# Properties: seconds=25 needs=loop variant=unlink
import errno
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, Cluster, log, require, run_test, wait_until
from harness.full_set import fill_set, take_free_space

VALUE_SIZE = 50_000
MIN_RENAME_COUNT = 500  # Each takes 490 bytes, and 1/8 of the reserve is about 440 KiB.


def restore_short_names(client, pool, paths):
    """Returns the errors that remain. A burst of rewrites briefly takes the free space that further ones need."""
    results = dict.fromkeys(paths, -errno.ENOSPC)

    def rename_refused_paths():
        refused_paths = [path for path, result in results.items() if result == -errno.ENOSPC]
        new_results = pool.map(lambda path: client.rename(path, path.rstrip("x"), 0), refused_paths)
        results.update(zip(refused_paths, new_results))
        return -errno.ENOSPC not in results.values()

    wait_until(rename_refused_paths, 60, 1)
    return set(results.values()) - {0}


def check_renames(cluster, client):
    paths, pool = [f"/f{index}" for index in range(10_000)], ThreadPoolExecutor(32)
    require(not any(pool.map(client.publish_file, paths)), "a create failed")
    require(client.publish_file("/sparse") == client.truncate("/sparse", 3 * MIB) == 0, "the sparse file is missing")
    if not IS_CONTROL:
        fill_set(client)
    results = list(pool.map(lambda path: client.rename(path, path.ljust(250, "x"), 0), paths))
    if result := client.library.punch_hole(client.open_file("/sparse", os.O_WRONLY), MIB, 4096):
        return f"shoal_punch_hole returned {result}"
    if errors := set(results) - {0, 0 if IS_CONTROL else -errno.ENOSPC}:
        return f"shoal_rename returned {errors}"
    log(f"rename_count={results.count(0)}")
    if results.count(0) < MIN_RENAME_COUNT:
        return f"rename_count={results.count(0)} is below {MIN_RENAME_COUNT=}"
    expected = [path if result else path.ljust(250, "x") for path, result in zip(paths, results)]
    if sorted("/" + name for name in client.list_directory("/")[1] if name.startswith("f")) != sorted(expected):
        return "the listing differs from the results of shoal_rename"
    renamed_paths = [path for path in expected if path.endswith("x")]
    if errors := restore_short_names(client, pool, renamed_paths):
        return f"shoal_rename to a shorter name returned {errors}"
    if errors := set(pool.map(client.unlink, paths)) - {0}:
        return f"shoal_unlink returned {errors}"


def check_unlink(cluster, client):
    for path in (f"/f{index}" for index in range(160)):
        result = client.publish_file(path) or client.setxattr(path, "user.a", os.urandom(VALUE_SIZE), VALUE_SIZE, 0)
        require(result == 0, f"the creation of {path} returned {result}")
    require(client.link("/f0", "/second") == 0, "shoal_link failed")
    if not IS_CONTROL:
        fill_set(client)
        take_free_space(cluster)
    if result := client.unlink("/second"):
        return f"shoal_unlink failed with {errno.errorcode[-result]}"


def check_promise():
    cluster = Cluster("90s", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, 64)
    cluster.create_volume(3)
    return (check_unlink if "--unlink" in sys.argv else check_renames)(cluster, cluster.connect_client())


run_test(check_promise)
