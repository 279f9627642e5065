"""After a power loss, one bit is flipped in the last frame, whose file ends in zeros as a tar archive does.

One member lags, and the third starts late. `confirm-disks` must name the damage, and drop nothing without consent.
With --control, the file has no zeros.
"""
# Properties: seconds=30
import json
import time

from harness import IS_CONTROL, Cluster, flip_bit_in_content, make_content, remove_host_marks, require, run_test

CONTENT = make_content("/last", 4096) if IS_CONTROL else make_content("/last", 3072) + bytes(1024)


def check_file():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client()
    late, damaged, lagging = (cluster[name] for name in cluster.list_members())
    time.sleep(0.2)
    lagging.stop()
    require(client.publish_file("/last", CONTENT) == 0, "shoal_publish failed")
    inode_number = client.get_inode_number("/last")
    cluster.stop_nodes(*cluster.nodes)
    remove_host_marks()
    flip_bit_in_content(damaged, CONTENT)
    for node in cluster.nodes.values():
        if node is not late:
            node.start()
    time.sleep(8)
    groups = json.loads(cluster.run_admin("confirm-disks", "--json").stdout)["groups"]
    time.sleep(3)
    late.start()
    time.sleep(5)
    client = cluster.connect_client()
    if (result := client.read_file("/last")) == CONTENT:
        (report,) = (member for group in groups for member in group["members"] if member["server"] == damaged.name)
        # The disk is rolled back if a later frame was written before the fault.
        return not report["invalid_last_write"] and report["disk"] != "rolled-back" and f"confirm-disks gave {report}"
    client.publish_file("/new", b"content")
    is_reused = client.get_inode_number("/new") == inode_number
    return f"an acknowledged file gives {result=}; inode number {is_reused=}; health={cluster.get_status()['health']}"


run_test(check_file)
