"""A member's disk that is restored from a snapshot after a power loss, and then confirmed."""
from . import IS_CONTROL, remove_host_marks, require_timing, require_within, run_command


def take_snapshot(disk):
    run_command("fsfreeze", "--freeze", disk)
    run_command("cp", disk + ".img", disk + ".snapshot")
    run_command("fsfreeze", "--unfreeze", disk)


def wait_for_loss_check(cluster):
    """Call after the election. Until this returns, a recovery may start, and evict a new client of another set."""
    require_within(lambda: cluster.get_status().get("health") in ("healthy", "degraded"), 120, "the check for a loss")


def confirm_snapshot(cluster, set_id, restored, lagging, absent, may_have_later_mark=False):
    """Reboots all hosts but that of `absent`, and confirms the disks. With --control, `restored` keeps its disk."""
    cluster.stop_nodes(*cluster.nodes)
    remove_host_marks()
    if not IS_CONTROL:
        disk = cluster.disks[restored.name]
        run_command("mount", "-o", "loop", disk + ".snapshot", disk)
    for node in cluster.nodes.values():
        if node is not absent:
            node.start()

    def confirm_disks():
        output = cluster.run_admin("confirm-disks", "--accept-data-loss", is_quiet=True).stdout
        if may_have_later_mark and not IS_CONTROL:
            require_timing("rolled-back" not in output, "the store has a later mark of the restored disk")
        return (cluster.get_set(set_id) or {}).get("leader") in (restored.name, lagging.name)

    require_within(confirm_disks, 120, "the confirmed members have elected a leader")
    wait_for_loss_check(cluster)
