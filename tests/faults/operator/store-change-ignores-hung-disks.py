"""`shoal remove-config-server` refuses a change that leaves no working majority because two members' disks hang.

Trigger: two of five members have hung disks, and the administrator removes a healthy follower.

With --control, those two members are killed instead.
"""
# Properties: seconds=80 needs=loop
import time

from harness import IS_CONTROL, Cluster, require, run_command, run_test

HUNG_NAMES = "c4", "c5"


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    # Freezing the outer file system hangs the loop devices, but not the servers' event loops.
    cluster.create_disk("outer", 768)
    for name in HUNG_NAMES:
        cluster.create_disk(name, 256, parent=cluster.disks["outer"])
        node = cluster.create_node("config-server")
        cluster.config_addresses.append(node.address)
        node.start()
        time.sleep(2)
        cluster.run_checked("add-config-server", node.address)
    cluster.write_client_settings()
    if IS_CONTROL:
        cluster.stop_nodes(*HUNG_NAMES)
    else:
        run_command("fsfreeze", "--freeze", cluster.disks["outer"])
    time.sleep(35)  # A server reports its hung disk after at most 30 s.
    leader_address = cluster.get_status()["config_store"]["leader"]
    follower = next(node for node in cluster.list_store_members() if node.address != leader_address)
    require(cluster.run_admin("rebalance", "pause").returncode == 0, "the store accepts no change")
    removal = cluster.run_admin("remove-config-server", follower.address, "--timeout", "10s")
    change = cluster.run_admin("rebalance", "resume", "--request-timeout", "15s")
    if not IS_CONTROL:
        run_command("fsfreeze", "--unfreeze", cluster.disks["outer"])
    if change.returncode != 0:
        return f"the store accepts no change after the removal, which printed: {removal.stderr.splitlines()[-1]}"


run_test(check_promise)
