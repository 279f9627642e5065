"""Revives set 2 from a member that was down while a directory of set 1 became wide. The directory's first files
were created before that member stopped, and are stored on set 1. With --control, the directory stays narrow.
"""
import signal
import time

# Properties: seconds=20
from harness import IS_CONTROL, Cluster, count_read_results, log, publish_files, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    client = cluster.connect_client()
    paths = [f"/old-{index}" for index in range(30)]  # The root directory is on set 1.
    publish_files(client, paths)
    time.sleep(3)
    log("stored bytes by set:", {set_id: cluster.get_set(set_id)["stored_bytes"] for set_id in (1, 2)})
    survivor, *lost_members = [cluster[name] for name in cluster.get_set(2)["servers"]]
    survivor.stop(signal.SIGTERM)
    publish_files(client, [f"/new-{index}" for index in range(1500 if IS_CONTROL else 2200)], 10)
    time.sleep(5)
    for node in lost_members:
        node.erase_disk()
    for node in (*lost_members, survivor):
        node.start()
    require(
        wait_until(
            lambda: cluster.run_admin("revive-set", 2, "--accept-data-loss", is_quiet=True).returncode == 0, 40, 1
        ),
        "no revival",
    )
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    log("fsck:", *cluster.run_admin("fsck", is_quiet=True, timeout=40).stdout.splitlines()[-1:])
    counts = count_read_results(cluster, paths)
    if counts != {"intact": len(paths)}:
        return f"the files from before the survivor stopped are {counts}"


run_test(check_promise)
