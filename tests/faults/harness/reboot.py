"""A set whose members fail together, and return without any loss."""
import sys

from . import remove_host_marks, require_within


def confirm_members(cluster, set_id, absent_member, rebooted_members):
    """Starts the stopped nodes `rebooted_members` as after a reboot, confirms them, and then starts `absent_member`."""
    for node in rebooted_members:
        remove_host_marks(node.data_directory)
        node.start()

    def try_confirmation():
        cluster.run_admin("confirm-disks", "--accept-data-loss", "--only", set_id, is_quiet=True)
        return cluster.get_set(set_id)["leader"] in [node.name for node in rebooted_members]

    require_within(try_confirmation, 60, "an election after the confirmation")
    absent_member.start()


def confirm_until_elected(cluster, set_id, nodes):
    """Confirms the running `nodes` until one logs its election, which needs neither the store nor another set."""
    def try_confirmation():
        cluster.run_admin("confirm-disks", "--accept-data-loss", "--only", set_id, is_quiet=True)
        return any("elected without proof" in node.read_log() for node in nodes)

    require_within(try_confirmation, 60, "an election after the confirmation")


def confirm_or_revive_set(cluster, set_id):
    """Stops the set, and confirms two members. With --revival, revives it from its leader, which starts a recovery."""
    members = [cluster[name] for name in cluster.list_members(set_id)]
    leader = cluster[cluster.get_leader(set_id)]
    cluster.stop_nodes(*(node.name for node in members))
    if "--revival" in sys.argv:
        cluster.revive_set(set_id, leader, [node for node in members if node is not leader])
    else:
        confirm_members(cluster, set_id, members[0], members[1:])
