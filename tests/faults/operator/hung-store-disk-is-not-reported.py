"""`shoal status --check` fails while the disks of a configuration server and of the only spare hang.

Trigger: the disk of one configuration server hangs for 45 s, and so does the only spare's. The status is checked. Then
a second configuration server stops, and the store cannot change. With --control, those two servers are stopped.
"""
# Properties: seconds=100 needs=loop
import time

from harness import IS_CONTROL, Cluster, log, run_command, run_test


def check_promise():
    cluster = Cluster(capacity="128MiB")
    # Freezing the outer file system hangs the loop device, but not the server's event loop.
    for name in ("c3", "s4"):
        cluster.create_disk(f"outer-{name}", 384)
        cluster.create_disk(name, 256, parent=cluster.disks[f"outer-{name}"])
    cluster.create_volume(3)
    cluster.start_servers(1)
    cluster.run_checked("add-servers")
    for name in ("c3", "s4"):
        if IS_CONTROL:
            cluster.stop_nodes(name)
        else:
            run_command("fsfreeze", "-f", cluster.disks[f"outer-{name}"])
    cluster.connect_client().publish_file("/file")
    time.sleep(45)
    status = cluster.run_admin("status", "--check")
    cluster.stop_nodes("c2")
    change = cluster.run_admin("rebalance", "pause", "--request-timeout", "10s")
    outcome = f"status --check exited with {status.returncode}, and after one stop a change with {change.returncode}"
    log(outcome)
    return status.returncode == 0 and outcome


run_test(check_promise)
