"""One administrator reserves a host that has a member and a spare. Another retires a second member of that set.

With --control, nothing is retired.
"""
import os
import signal

# Properties: seconds=20
from harness import IS_CONTROL, Cluster, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(4, 1)
    client = cluster.connect_client()
    members = cluster.get_set(1)["servers"]
    reserved_names = [members[0]] + [node.name for node in cluster.list_nodes("server") if node.name not in members]
    require(
        wait_until(lambda: cluster.run_admin("safe-to-stop", *reserved_names).returncode == 0, 60, 1), "no reservation"
    )
    if not IS_CONTROL:
        cluster.run_admin("remove-server", members[1])
        cluster.wait_until_healthy(20)
    for name in reserved_names:
        cluster[name].stop(signal.SIGTERM)
    if (result := client.publish_file("/file", b"content")) < 0:
        return f"a reserved stop cost set 1 its majority, and a write failed with: {os.strerror(-result)}"


run_test(check_promise)
