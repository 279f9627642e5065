"""A mount whose packets wait for seconds on its own host is served, and keeps its connections.

Promise: an overload means "Delay only" (docs/guarantees.md). A client host that has run out of CPU time recovers by
itself, so its reaction to delay must not be more handshakes.

Trigger: each packet of a mount is delayed by 1.6 s in each direction, as by a tunnel process without CPU time. The
servers then restart, so that it needs new connections. With --control, the delay is 10 ms.
"""
# Properties: seconds=80 needs=tun
import os
import time

from harness import IS_CONTROL, BridgedCluster, get_call_result, log, run_command, run_test, write_file


def list_connections(cluster):
    lines = run_command(*cluster.get_command_prefix("m0"), "ss", "-Htn", "state", "established").stdout.splitlines()
    return {tuple(line.split()[2:]) for line in lines}


def check_promise():
    cluster = BridgedCluster(3, request_timeout="60s")
    root = cluster.mount_volume()
    # The mount opens its standby connections.
    for index in range(20):
        write_file(f"{root}/early-{index}", b"")
        time.sleep(0.5)
    initial_connections = list_connections(cluster)
    cluster.add_delay("m0", 10 if IS_CONTROL else 1600)
    if (result := get_call_result(os.mkdir, root + "/late")) != "success":
        return f"mkdir gave {result}"
    if closed_connections := initial_connections - list_connections(cluster):
        return f"{len(closed_connections)} of {len(initial_connections)} connections were closed"

    cluster.stop_nodes(*cluster.server_names)
    for name in cluster.server_names:
        cluster[name].start()
    result = get_call_result(os.mkdir, root + "/reconnected")
    log(outcome := f"after a restart of the servers, mkdir gave {result}")
    return result != "success" and outcome


run_test(check_promise)
