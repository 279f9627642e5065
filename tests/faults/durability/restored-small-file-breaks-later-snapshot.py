"""A snapshot from after a recovery keeps the small files whose unlink a revival has undone, if they are later removed
together with larger ones. Their names are on the revived set, and their inodes on another.

With --control, the revival loses no unlink.
"""
# Properties: seconds=100
import signal
import time

from harness import (IS_CONTROL, MIB, Cluster, get_call_result, make_directory_on_set, publish_files, read_file,
                     require, run_test)

FILE_COUNT = 6


def check_promise():
    cluster = Cluster("30s")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    client = cluster.connect_client(raises_errors=True)
    staging, results = (make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2))
    publish_files(client, large_paths := [f"{staging}/large{index}" for index in range(4)], MIB)
    paths = [f"{results}/file{index}" for index in range(FILE_COUNT)]
    for path in paths:
        publish_files(client, [staging + "/new"])
        client.rename(staging + "/new", path, 0)
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    if not IS_CONTROL:
        for path in paths:
            client.unlink(path)
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    cluster.run_checked("fsck")

    time.sleep(60)
    cluster.run_checked("snapshot", "create", "/", "after")
    client = cluster.connect_client(raises_errors=True)
    for path in paths + large_paths:
        client.unlink(path)
    time.sleep(15)
    mount_point = cluster.mount_volume(options="snapshot=after")
    read_results = [get_call_result(read_file, mount_point + path) for path in paths]
    verdict = cluster.run_admin("fsck", is_quiet=True).stdout.splitlines()[-1]
    return set(read_results) != {"success"} and f"the snapshot's files give {read_results}; fsck printed: {verdict}"


run_test(check_promise)
