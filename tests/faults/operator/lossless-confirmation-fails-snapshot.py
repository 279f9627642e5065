"""A `snapshot create` that waits for a set succeeds once a confirmation without a loss has started that set.

Trigger: the set fails after the snapshot is listed, and before the end of its epoch. With --control, all its members
restart, which needs no confirmation.
"""
# Properties: seconds=35
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, require_timing, require_within, run_test
from harness.reboot import confirm_members

EPOCH_SECONDS = 10


def check_creation():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    set_id = 3 - cluster.locate_path("/")["inode"]["set_id"]
    members = [cluster[name] for name in cluster.list_members(set_id)]
    epoch_end = (time.time() // EPOCH_SECONDS + 2) * EPOCH_SECONDS
    time.sleep(max(0, epoch_end - EPOCH_SECONDS - time.time()))
    creation = ThreadPoolExecutor().submit(cluster.run_admin, "snapshot", "create", "/", "nightly")
    require_within(lambda: "nightly" in cluster.run_checked("snapshot", "list", "/").stdout, 60, "the listed snapshot")
    cluster.stop_nodes(*(node.name for node in members))
    require_timing(time.time() < epoch_end - 1, "the set has failed after the snapshot's epoch")
    time.sleep(max(0, epoch_end + 1 - time.time()))
    if IS_CONTROL:
        for node in members:
            node.start()
    else:
        confirm_members(cluster, set_id, members[0], members[1:])
    return creation.result().returncode != 0 and f"the creation has failed: {creation.result().stderr}"


run_test(check_creation)
