"""Drains a set whose data fits on the other set only if that set's reserve is counted.

With --control, the volume holds 20 MiB less.
"""
import time

# Properties: seconds=80
from harness import IS_CONTROL, Cluster, log, require, run_test


def check_promise():
    cluster = Cluster(capacity="128MiB")  # The reserve is 8 MiB.
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    client = cluster.connect_client()
    require(all(client.mkdir(f"/d{index}", 0o755) == 0 for index in range(300)), "mkdir failed")
    for index in range(415 if IS_CONTROL else 495):
        require(client.publish_file(f"/d{index % 300}/f{index}", bytes(256 * 1024)) == 0, "publish failed")
    time.sleep(4)
    cluster.run_admin("status", "--servers")
    if cluster.run_admin("drain-set", 2).returncode != 0:
        return None
    cluster.run_checked("rebalance", "resume")
    if cluster.run_admin("rebalance", "wait", "--timeout", "45s", is_quiet=True).returncode == 0:
        return None
    cluster.run_admin("drain-set", 2, "--cancel")
    log(
        "rebalance wait after --cancel: exit",
        cluster.run_admin("rebalance", "wait", "--timeout", "20s", is_quiet=True).returncode,
    )
    cluster.run_admin("status")
    return "drain-set was accepted on an idle volume, filled set 1 and cannot finish"


run_test(check_promise)
