"""All hosts reboot, and one rack returns with empty disks. `confirm-disks` must not count them as running members."""
# Properties: seconds=15
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, count_read_results, publish_files, remove_host_marks, run_test, wait_until

DRY_RUN_COUNT = 10


def check_confirmation():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    publish_files(cluster.connect_client(), ["/file"])
    cluster.stop_nodes(*cluster.nodes)
    remove_host_marks()
    for name in ("c1", "s1"):
        cluster[name].erase_disk()
    for node in cluster.list_store_members():
        node.start()
    time.sleep(5)
    # A new store leader answers the waiting commands once the last server has reported. It records that server's
    # disk only later if another report has just started a pass of its controller.
    with ThreadPoolExecutor(DRY_RUN_COUNT + 1) as executor:
        runs = [executor.submit(cluster.run_admin, "confirm-disks", "--accept-data-loss")]
        for _ in range(DRY_RUN_COUNT):
            time.sleep(0.11)
            runs.append(executor.submit(cluster.run_admin, "confirm-disks", "--dry-run"))
        for name in ("s2", "s3", "s1"):
            cluster[name].start()
            time.sleep(0.01)
    outputs = [run.result().stdout for run in runs]

    def confirm_disks():
        outputs.append(cluster.run_admin("confirm-disks", "--accept-data-loss").stdout)
        return (cluster.get_set(1) or {}).get("leader")

    if not wait_until(confirm_disks, 60) or any("all its members run" in output for output in outputs):
        return f"confirm-disks gave {set(outputs)}"
    counts = count_read_results(cluster, ["/file"])
    return counts != {"intact": 1} and f"the acknowledged files are {counts}"


run_test(check_confirmation)
