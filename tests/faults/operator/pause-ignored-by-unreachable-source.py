"""The configuration servers lose their connections to the source of a move, whose heartbeats still arrive.
A successful `rebalance pause` must stop the copying. With --control, no connection is blocked.
"""

# Properties: seconds=25
import os
import time

from harness import (
    IS_CONTROL,
    Cluster,
    format_set,
    list_local_ports,
    publish_files,
    require,
    require_within,
    run_test,
    set_drop_rules,
)


def get_exported_bytes(cluster):
    return sum(server["exported_bytes"] for server in cluster.get_counters()["servers"])


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    client = cluster.connect_client()
    paths = [f"/d{index}/file" for index in range(150)]
    for path in paths:
        require(client.mkdir(os.path.dirname(path), 0o755) == 0, "mkdir failed")
    publish_files(client, paths, 200_000)
    cluster.run_checked("rebalance", "limit", "1MiB")
    cluster.run_checked("drain-set", 1)
    require_within(lambda: get_exported_bytes(cluster), 60, "start of the move")
    if not IS_CONTROL:
        source_ports = format_set(cluster[name].port for name in cluster.list_members(1))
        rules = []
        for node in cluster.list_store_members():
            # A closed socket has no group id but still retransmits, so the present ports are blocked too.
            for sender in (f"meta skgid {node.port}", f"tcp sport {format_set(list_local_ports(node.process.pid))}"):
                rules.append(f"{sender} tcp dport {source_ports}")
        set_drop_rules(*rules)
    if cluster.run_admin("rebalance", "pause").returncode != 0:
        return None
    time.sleep(5)
    initial_bytes = get_exported_bytes(cluster)
    time.sleep(15)
    cluster.run_admin("status", "--check")
    if copied_bytes := get_exported_bytes(cluster) - initial_bytes:
        return f"the source copied {copied_bytes} bytes from 5 to 20 s after `rebalance pause` succeeded"


run_test(check_promise)
