"""`confirm-disks --accept-data-loss` confirms a restored disk of set 1, which lacks a finished move to set 2.

Set 1 must give up the moved slots, or no recovery would end. With --control, no disk is restored.
"""
# Properties: seconds=40 timeout=400 needs=loop
import time

from harness import Cluster, count_read_results, publish_files, require, run_test, wait_until
from harness.restored_disk import confirm_snapshot, take_snapshot

DIRECTORIES = [f"/d{index}" for index in range(20)]
MARK_INTERVAL = 10


def check_ownership():
    cluster = Cluster("60s", capacity="128MiB")
    cluster.create_disk("s1", 256)
    cluster.create_volume(3)
    restored, lagging, absent = cluster.list_nodes("server")
    client = cluster.connect_client()
    require(all(client.mkdir(path, 0o755) == 0 for path in DIRECTORIES), "shoal_mkdir failed")
    old_paths, new_paths = ([f"{path}/{name}" for path in DIRECTORIES] for name in ("old", "new"))
    publish_files(client, old_paths)
    cluster.run_checked("rebalance", "pause")
    cluster.run_checked("add-servers", *cluster.start_servers(3))
    require(cluster.wait_until_healthy(), "set 2 is not healthy")
    lagging.stop()
    time.sleep(MARK_INTERVAL + 1)  # The move then usually ends before the store records the next mark.
    take_snapshot(cluster.disks[restored.name])
    cluster.run_checked("rebalance", "resume")
    cluster.run_checked("rebalance", "wait")
    confirm_snapshot(cluster, 1, restored, lagging, absent, may_have_later_mark=True)
    publish_files(cluster.connect_client(), new_paths)
    if not wait_until(lambda: cluster.run_admin("fsck", "--request-timeout", "10s").returncode == 0, 30):
        return "fsck finds faults after the confirmation"
    if cluster.run_admin("fsck", "--repair", "--force").returncode != 0:
        return "the recovery does not end with a clean volume"
    counts = count_read_results(cluster, old_paths + new_paths)
    return counts != {"intact": 2 * len(DIRECTORIES)} and f"the acknowledged files are {counts}"


run_test(check_ownership)
