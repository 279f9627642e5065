"""A write that follows removals on a full set must wait for a member that applies them late.

The disk of one follower hangs for 15 s. With --control, it does not.
"""
# Properties: seconds=30 needs=loop
import os
import threading

from harness import IS_CONTROL, MIB, Cluster, log, run_command, run_test
from harness.full_set import fill_set


def check_promise():
    cluster = Cluster("90s", capacity="64MiB")
    # Freezing the outer file system hangs the loop device, but not the server's event loop.
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(f"outer-{name}", 384)
        cluster.create_disk(name, 256, parent=cluster.disks[f"outer-{name}"])
    cluster.create_volume(3)
    client = cluster.connect_client()
    fill_set(client)
    if not IS_CONTROL:
        disk = cluster.disks["outer-" + min(set(cluster.server_names) - {cluster.get_leader()})]
        run_command("fsfreeze", "-f", disk)
        (thaw := threading.Timer(15, run_command, ("fsfreeze", "-u", disk))).start()
    results = {client.unlink(f"/large{index}") for index in range(30)}
    result = min(client.publish_file(f"/new{index}", os.urandom(MIB)) for index in range(10))
    log(f"shoal_publish returned {result}")
    if not IS_CONTROL:
        thaw.join()
    if results != {0} or result:
        return f"shoal_unlink returned {results}, and then shoal_publish returned {result}"


run_test(check_promise)
