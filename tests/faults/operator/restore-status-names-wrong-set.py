"""After the backup, set 3 is added and set 2 is drained. Set 3 is down during the restore, and the status must say so.
With --replaced-member, a member of set 2 is replaced after the backup instead, and set 2 is down.

With --control, the backup is taken after those changes.
"""
import sys

# Properties: seconds=25 variant=replaced-member
from harness import IS_CONTROL, Cluster, require, require_within, run_test, wait_until


def describe_membership(cluster):
    status = cluster.get_status()
    return dict(
        sets={item["id"]: sorted(item["servers"]) for item in status.get("replica_sets", [])},
        members={item["name"]: item["set_id"] for item in status.get("servers", []) if item["state"] == "member"},
        unavailable_ids=[item["id"] for item in status.get("replica_sets", []) if item["health"] == "unavailable"],
        down_names=sorted(item["name"] for item in status.get("servers", []) if not item["alive"]),
    )


def is_change_finished(cluster):
    status = cluster.get_status()
    return status.get("health") == "healthy" and all(
        server["state"] != "departing" and server["layout_version"] == status["layout_version"]
        for server in status["servers"]
        if server["state"] != "spare"
    )


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    cluster.run_checked("backup", "configuration.backup")
    if "--replaced-member" in sys.argv:
        down_set_id = 2
        cluster.run_checked("replace-server", cluster.list_members(2)[-1], "--spare", cluster.start_servers(1)[0])
    else:
        down_set_id = 3
        cluster.start_servers(3)
        cluster.run_checked("add-servers")
        require(cluster.wait_for_balance(60), "the growth did not finish")
        cluster.run_checked("drain-set", 2)
        require(cluster.wait_for_balance(60), "the drain did not finish")
    require_within(lambda: is_change_finished(cluster), 60, "publication of the final layout")
    if IS_CONTROL:
        cluster.run_checked("backup", "--overwrite", "configuration.backup")
    expected = describe_membership(cluster)
    expected.update(unavailable_ids=[down_set_id], down_names=expected["sets"][down_set_id])
    cluster.stop_nodes(*expected["down_names"])
    cluster.restart_store_empty()
    cluster.run_checked("restore", "configuration.backup")
    is_correct = wait_until(lambda: describe_membership(cluster) == expected, 40)
    cluster.run_admin("status")
    cluster.run_admin("status", "--servers")
    if not is_correct:
        return f"the status has {describe_membership(cluster)}, expected={expected}"


run_test(check_promise)
