"""A full set must accept removals after `setfacl -R`, or with --rename, after renames to longer names.

With --control, each file gets a chmod instead, which does not enlarge the index.
"""
# Properties: seconds=60 needs=loop variant=rename
import errno
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, Cluster, encode_acl, log, require, run_test
from harness.full_set import fill_set

IS_RENAME = "--rename" in sys.argv
PATHS = [f"/f{index}" for index in range(170_000 if IS_RENAME else 12_000)]
ACL = encode_acl(range(1000, 1400))


def check_promise():
    cluster = Cluster("90s", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, 256)
    cluster.create_volume(3)
    client, pool, errors = cluster.connect_client(), ThreadPoolExecutor(48 if IS_RENAME else 8), set()
    require(not any(pool.map(client.publish_file, PATHS)), "a create failed")
    fill_set(client)

    def change_file(path):
        if errors:
            return False
        if IS_CONTROL:
            result = client.chmod(path, 0o444)
        elif IS_RENAME:
            result = client.rename(path, path.ljust(250, "x"), 0)
        else:
            result = client.setxattr(path, "system.posix_acl_access", ACL, len(ACL), 0)
        if result:
            errors.add(result)
        return result == 0

    change_count = sum(pool.map(change_file, PATHS))
    log(f"{change_count=} {errors=} free MiB:", [cluster.get_free_mib(name) for name in cluster.server_names])
    if errors - {-errno.ENOSPC}:
        return f"after {change_count} changes, others returned {errors}"
    for index in range(80):
        if result := client.unlink(f"/large{index}"):
            return f"after {index} removals, shoal_unlink returned {result}"
    if result := client.publish_file("/new", bytes(MIB)):
        return f"after the removal of 80 MiB, shoal_publish returned {result}"


run_test(check_promise)
