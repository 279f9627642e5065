"""A snapshot from after a recovery keeps the large files whose unlink a revival has undone, if they are unlinked again.
Their names are on the revived set, and their inodes on a set whose new leader has not yet freed any file.

With --control, the revival loses no unlink.
"""
# Properties: seconds=90
import signal
import time

from harness import (IS_CONTROL, MIB, Cluster, make_content, make_directory_on_set, publish_files, read_file,
                     require, run_test)

FILE_COUNT, FILE_SIZE = 6, 4 * MIB


def check_promise():
    cluster = Cluster("30s")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    client = cluster.connect_client(raises_errors=True)
    staging, results = (make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2))
    contents = {}
    for index in range(FILE_COUNT):
        publish_files(client, [path := f"{staging}/file{index}"], FILE_SIZE)
        client.rename(path, f"{results}/file{index}", 0)
        contents[f"{results}/file{index}"] = make_content(path, FILE_SIZE)
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("snapshot", "create", "/", "before")
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    # For 45 s, a new leader does not know which files are open, and so frees none.
    leader = cluster[cluster.get_leader(1)]
    leader.stop()
    leader.start()
    failover_time = time.monotonic()
    if not IS_CONTROL:
        for path in contents:
            client.unlink(path)
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    cluster.run_checked("fsck")

    client = cluster.connect_client(raises_errors=True)
    require(all(client.read_file(path, FILE_SIZE) == contents[path] for path in contents), "a file is not intact")
    cluster.run_checked("snapshot", "create", "/", "after")
    time.sleep(max(failover_time + 30 - time.monotonic(), 0))
    for path in contents:
        client.unlink(path)
    time.sleep(40)
    mount_point = cluster.mount_volume(options="snapshot=after")
    zero_mib = [read_file(mount_point + path).count(bytes(MIB)) for path in contents]
    verdict = cluster.run_admin("fsck", is_quiet=True).stdout.splitlines()[-1]
    return any(zero_mib) and f"MiB of zeros in each file of the snapshot: {zero_mib}; fsck printed: {verdict}"


run_test(check_promise)
