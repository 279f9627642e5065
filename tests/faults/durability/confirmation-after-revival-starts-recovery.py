"""After a revival, a confirmation that has lost nothing evicts no client.

Promise: if a confirmation has dropped nothing, "Clients continue" (docs/recovery.md).

Trigger: set 2 is confirmed, then revived from the member that was absent, and later confirmed again. Set 1 still has
a position of the history that the revival has lost. With --control, there is no revival.
"""
# Properties: seconds=45
from harness import (IS_CONTROL, Cluster, make_directory_on_set, remove_host_marks, require, require_within,
                     run_test)


def count_log_lines(nodes, text):
    return sum(node.read_log().count(text) for node in nodes)


def confirm_set(cluster):
    """Returns the absent member of set 2, and the two confirmed ones, once the set serves."""
    absent_member, *rebooted_members = members = [cluster[name] for name in cluster.list_members(2)]
    check_count = count_log_lines(cluster.list_store_members(), "checked set 2")
    cluster.stop_nodes(*(node.name for node in members))
    for node in rebooted_members:
        remove_host_marks(node.data_directory)
        node.start()

    def try_confirmation():
        cluster.run_admin("confirm-disks", "--accept-data-loss", is_quiet=True)
        return count_log_lines(cluster.list_store_members(), "checked set 2") > check_count

    require_within(try_confirmation, 60, "the check after the confirmation")
    require_within(lambda: cluster.get_status().get("health") == "degraded", 60, "the service of set 2")
    return absent_member, rebooted_members


def check_client():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    client = cluster.connect_client()
    paths = [make_directory_on_set(cluster, client, f"set{set_id}-", set_id) + "/file" for set_id in (1, 2)]
    absent_member, rebooted_members = confirm_set(cluster)
    require(client.publish_file(paths[1]) == 0 and client.publish_file(paths[0]) == 0, "shoal_publish failed")
    if IS_CONTROL:
        absent_member.start()
    else:
        cluster.revive_set(2, absent_member, rebooted_members)
        require_within(lambda: count_log_lines(cluster.list_store_members(), "recovery: finished"), 60, "the recovery")
    require(cluster.wait_until_healthy(), "set 2 is not healthy")
    client = cluster.connect_client()
    require(client.publish_file(paths[0]) == 0, "shoal_publish failed")
    confirm_set(cluster)
    result = client.publish_file(paths[0])
    return result != 0 and f"after a confirmation without a loss, shoal_publish gives {result}"


run_test(check_client)
