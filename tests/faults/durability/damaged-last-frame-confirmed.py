"""After a power loss, one member has a flipped bit in its last log frame, one lags, and the third starts late.

With --zeroed, a part of that frame becomes zeros instead. With --control, the frame is intact.
"""
import sys
import time

# Properties: seconds=30 variant=zeroed
from harness import (
    IS_CONTROL,
    Cluster,
    count_read_results,
    flip_bit_in_content,
    make_content,
    publish_files,
    remove_host_marks,
    run_test,
)
from harness.files import erase_content


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client()
    replica_set = cluster.get_set(1)
    late = cluster[replica_set["leader"]]
    damaged, lagging = [cluster[name] for name in replica_set["servers"] if name != late.name]
    paths = [f"/file-{index}" for index in range(20)]
    publish_files(client, paths[:-1])
    time.sleep(0.2)
    lagging.stop()
    publish_files(client, paths[-1:])
    cluster.stop_nodes(*cluster.nodes)
    remove_host_marks()
    if not IS_CONTROL:
        damage_content = erase_content if "--zeroed" in sys.argv else flip_bit_in_content
        damage_content(damaged, make_content(paths[-1], 4096))
    for node in cluster.nodes.values():
        if node is not late:
            node.start()
    time.sleep(8)
    cluster.run_admin("status")
    cluster.run_admin("confirm-disks")
    time.sleep(3)
    late.start()
    time.sleep(5)
    cluster.run_admin("status", "--check")
    counts = count_read_results(cluster, paths)
    if counts != {"intact": len(paths)}:
        return (
            f"with all three members running, the acknowledged files are {counts}; the health is"
            f" {cluster.get_status()['health']}"
        )


run_test(check_promise)
