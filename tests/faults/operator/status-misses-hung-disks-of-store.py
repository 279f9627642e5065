"""`shoal status --check` fails while the disks of two of the three configuration servers hang.

Trigger: the disks of both followers hang, so the store commits nothing: it cannot replace a dead server or finish a
move. With --one, one follower's disk hangs.

With --control, those servers are killed instead.
"""
# Properties: seconds=80 needs=loop variant=one
import sys
import time

from harness import IS_CONTROL, Cluster, run_command, run_test


def check_promise():
    cluster = Cluster()
    # Freezing the outer file system hangs the loop device, but not the server's event loop.
    for name in "c1", "c2", "c3":
        cluster.create_disk(f"outer-{name}", 384)
        cluster.create_disk(name, 256, parent=cluster.disks[f"outer-{name}"])
    cluster.create_volume(3)
    leader_address = cluster.get_status()["config_store"]["leader"]
    names = [node.name for node in cluster.list_store_members() if node.address != leader_address]
    names = names[:1] if "--one" in sys.argv else names
    for name in names:
        if IS_CONTROL:
            cluster.stop_nodes(name)
        else:
            run_command("fsfreeze", "--freeze", cluster.disks[f"outer-{name}"])
    change = cluster.run_admin("rebalance", "pause", "--request-timeout", "10s")
    time.sleep(45)  # A server detects its hung disk after at most 30 s.
    status = cluster.run_admin("status", "--check", "--request-timeout", "10s")
    for name in [] if IS_CONTROL else names:
        run_command("fsfreeze", "--unfreeze", cluster.disks[f"outer-{name}"])
    if status.returncode == 0:
        return f"status --check succeeds after the disks of {names} have hung for 45 s; {change.returncode=}"


run_test(check_promise)
