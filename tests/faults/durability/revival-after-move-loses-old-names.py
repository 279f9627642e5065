"""A member of set 2 is down while a directory of set 1 widens and a drain of set 3 starts. Set 2 is then revived
from it, and receives its share of the drained slots.
Checks only files that are stored on set 1 and whose names never were on set 3. With --control, nothing is drained.
"""
# Properties: seconds=30
import signal
import time

from harness import IS_CONTROL, Cluster, count_read_results, log, publish_files, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(9)
    client = cluster.connect_client()
    paths = [f"/old-{index}" for index in range(60)]  # The root directory is on set 1.
    publish_files(client, paths)
    time.sleep(3)
    survivor, *lost_members = [cluster[name] for name in cluster.get_set(2)["servers"]]
    survivor.stop(signal.SIGTERM)
    publish_files(client, [f"/new-{index}" for index in range(2200)], 10)
    time.sleep(3)
    locations = {path: cluster.locate_path(path) for path in paths}
    paths = [path for path, item in locations.items() if item["inode"]["set_id"] == 1 and item["entry"]["set_id"] == 2]
    require(paths, "the directory is not wide")
    if not IS_CONTROL:
        cluster.run_checked("drain-set", 3)
        require(wait_until(lambda: cluster.get_set(1)["slot_count"] == 32768, 60, 1), "set 1 did not get its share")
    for node in lost_members:
        node.erase_disk()
    for node in (*lost_members, survivor):
        node.start()
    arguments = ["revive-set", 2, "--accept-data-loss"]
    require(wait_until(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 40, 1), "no revival")
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    require(IS_CONTROL or wait_until(lambda: cluster.get_set(3) is None, 60, 1), "the drain did not finish")
    time.sleep(5)
    log("fsck:", *cluster.run_admin("fsck", is_quiet=True, timeout=40).stdout.splitlines()[-1:])
    counts = count_read_results(cluster, paths)
    if counts != {"intact": len(paths)}:
        return f"the files from before the survivor stopped, none of them in a moved slot, are {counts}"


run_test(check_promise)
