"""A confirmed set serves again while one member of the destination of its handoff is down.

Promise: the confirmed set "serves again about 3 s after the store has asked every set" (docs/recovery.md; O13, D8),
and a set survives the crash of one replica (B1).

Trigger: set 1 moves slots to the new set 2, which loses one member. Two hosts of set 1 then reboot, the third stays
down, and the disks are confirmed. With --power-loss, all hosts reboot, and one of each set stays down. With --control,
the moves end first.
"""
# Properties: seconds=80 variant=power-loss
import sys
import time

from harness import (IS_CONTROL, Cluster, count_read_results, log, publish_files, remove_host_marks, require,
                     require_within, run_test, wait_until)

DIRECTORIES = [f"/d{index}" for index in range(40)]
SERVICE_TIMEOUT = 45


def check_service():
    cluster = Cluster("3s")
    cluster.create_volume(3)
    client, paths = cluster.connect_client("30s"), [f"{directory}/file" for directory in DIRECTORIES]
    require(all(client.mkdir(directory, 0o755) == 0 for directory in DIRECTORIES), "shoal_mkdir failed")
    publish_files(client, paths)
    cluster.run_checked("rebalance", "pause")
    cluster.run_checked("add-servers", *cluster.start_servers(3))
    require(cluster.wait_until_healthy(), "set 2 is not healthy")
    cluster.run_checked("rebalance", "limit", "16KiB")
    cluster.run_checked("rebalance", "resume")
    cluster.wait_for_move_start()
    if not IS_CONTROL:
        cluster.stop_nodes("s6")
    cluster.run_checked("rebalance", "limit", "1GiB")
    require_within(lambda: any(cluster.locate_path(path)["inode"]["set_id"] == 2 for path in DIRECTORIES), 40,
                   "the takeover by set 2")
    if IS_CONTROL:
        require(cluster.wait_for_balance(60), "the moves did not finish")
        cluster.stop_nodes("s6")
    time.sleep(3)
    rebooted_names = ["s1", "s2"] + ["s4", "s5"] * ("--power-loss" in sys.argv)
    cluster.stop_nodes("s3", *rebooted_names)
    for name in rebooted_names:
        remove_host_marks(cluster[name].data_directory)
        cluster[name].start()

    def try_confirmation():
        cluster.run_admin("confirm-disks", "--accept-data-loss", is_quiet=True)
        return sum("elected without proof" in cluster[name].read_log() for name in rebooted_names) >= len(
            rebooted_names) // 2

    require_within(try_confirmation, 60, "an election after the confirmation")
    is_serving = wait_until(lambda: cluster.get_status().get("health") in ("healthy", "degraded"), SERVICE_TIMEOUT, 1)
    cluster.run_admin("status")
    if not is_serving:
        result = cluster.connect_client().read_file(paths[0])
        return f"set 1 does not serve {SERVICE_TIMEOUT} s after its confirmation, and a read gives {result}"
    log("recovery:", any("recovery: finished" in node.read_log() for node in cluster.list_store_members()))
    counts = count_read_results(cluster, paths)
    return counts != {"intact": len(paths)} and f"the files are {counts}"


run_test(check_service)
