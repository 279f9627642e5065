"""All hosts reboot, and one rack returns with empty disks. `confirm-disks` must not count them as running members."""
# Properties: seconds=15
import time

from harness import Cluster, count_read_results, publish_files, remove_host_marks, run_test, wait_until


def check_confirmation():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    publish_files(cluster.connect_client(), ["/file"])
    cluster.stop_nodes(*cluster.nodes)
    remove_host_marks()
    for name in ("c1", "s1"):
        cluster[name].erase_disk()
    for node in cluster.nodes.values():
        node.start()
    time.sleep(5)
    outputs = []

    def confirm_disks():
        outputs.append(cluster.run_admin("confirm-disks", "--accept-data-loss").stdout)
        return (cluster.get_set(1) or {}).get("leader")

    if not wait_until(confirm_disks, 60) or any("all its members run" in output for output in outputs):
        return f"confirm-disks gave {outputs[0]}"
    counts = count_read_results(cluster, ["/file"])
    return counts != {"intact": 1} and f"the acknowledged files are {counts}"


run_test(check_confirmation)
