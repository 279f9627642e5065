"""After a power loss, both copies of an acknowledged last frame are damaged, and all three members start.

The set must not drop the file without consent. With --single, one copy is intact, and the set must need no command.
"""
# Properties: seconds=20 variant=single
import json
import sys
import time

from harness import (
    Cluster,
    count_read_results,
    flip_bit_in_content,
    make_content,
    publish_files,
    remove_host_marks,
    require_timing,
    run_test,
)

IS_SINGLE = "--single" in sys.argv


def check_file():
    cluster = Cluster("30s")
    cluster.create_volume(3)
    client = cluster.connect_client()
    *holders, lagging = (cluster[name] for name in cluster.list_members())
    publish_files(client, ["/first"])
    time.sleep(0.2)
    lagging.stop()
    publish_files(client, ["/last"])
    cluster.stop_nodes(*cluster.nodes)
    remove_host_marks()
    for node in holders[: 1 if IS_SINGLE else 2]:
        flip_bit_in_content(node, make_content("/last", 4096))
    for node in cluster.nodes.values():
        node.start()
    if IS_SINGLE:
        counts = count_read_results(cluster, ["/first", "/last"])
        return counts != {"intact": 2} and f"the acknowledged files are {counts}"
    time.sleep(8)
    if (cluster.get_set(1) or {}).get("leader"):
        return f"without consent, the acknowledged file is {count_read_results(cluster, ['/last'])}"
    result = cluster.run_admin("confirm-disks", "--json")
    (group,) = json.loads(result.stdout)["groups"]
    require_timing(all(member["disk"] == "unproven" for member in group["members"]), "a mark or a frame shows the loss")
    names = {member["server"] for member in group["members"] if member["invalid_last_write"]}
    if result.returncode != 1 or group["confirmed"] or names != {node.name for node in holders}:
        return f"confirm-disks gave {group}"
    if "confirm-disks" not in cluster.run_admin("status").stdout:
        return "the status does not name the command"
    cluster.run_checked("confirm-disks", "--accept-data-loss")
    publish_files(cluster.connect_client(), ["/new"])
    counts = count_read_results(cluster, ["/first", "/new"])
    return counts != {"intact": 2} and f"after the consent, the other files are {counts}"


run_test(check_file)
