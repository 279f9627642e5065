"""Asks safe-to-stop for two members of one set, in steps 2 and 3 of the restore procedure.

With --control, the store is not restored.
"""
import os
import signal

# Properties: seconds=20
from harness import IS_CONTROL, Cluster, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    cluster.run_checked("backup", "configuration.backup")
    new_names = cluster.start_servers(3)
    cluster.run_checked("add-servers")
    cluster.run_checked("rebalance", "wait", "--timeout", "60s")
    client = cluster.connect_client()
    paths = [f"/d{index}/file" for index in range(30)]
    for path in paths:
        require(client.mkdir(path[:-5], 0o755) == 0 and client.publish_file(path, b"content") == 0, "publish failed")
    if not IS_CONTROL:
        cluster.restart_store_empty()
        require(wait_until(lambda: len(cluster.get_status()["servers"]) == 6, 60), "the servers did not register")
    require(all(client.publish_file(path, b"content") == 0 for path in paths), "the volume does not serve")

    # The documented rolling restart. The first server does not come back.
    for name in new_names[:2]:
        if cluster.run_admin("safe-to-stop", name).returncode != 0:
            return None
        cluster[name].stop(signal.SIGTERM)
    for path in paths:
        if (result := client.publish_file(path, b"content")) < 0:
            return f"safe-to-stop approved two members of set 2, and a write then failed with: {os.strerror(-result)}"


run_test(check_promise)
