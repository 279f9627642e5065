"""The store orders a move while its packets to the source are lost. It is killed and restored, as documented.
Then the kernel's retransmission delivers the order. With --control, the packets of those connections stay lost.
"""
import os
import subprocess
import time

# Properties: seconds=60
from harness import (
    IS_CONTROL,
    Cluster,
    count_read_results,
    log,
    publish_files,
    require,
    require_timing,
    run_test,
    set_drop_rules,
    wait_until,
)


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client()
    paths = [f"/directory-{index}/file" for index in range(40)]
    for path in paths:
        require(client.mkdir(os.path.dirname(path), 0o755) == 0, "mkdir failed")
    publish_files(client, paths)
    cluster.run_checked("rebalance", "pause")
    cluster.start_servers(3)
    cluster.run_checked("add-servers")
    time.sleep(2)
    require(cluster.wait_until_healthy(), "set 2 is not healthy")
    cluster.run_checked("backup", "configuration.backup")

    source = cluster[cluster.get_set(1)["leader"]]
    sockets = [line.split() for line in subprocess.check_output(["ss", "-tnpH"], text=True).splitlines()]
    ports = ", ".join(
        fields[3].split(":")[-1]
        for fields in sockets
        if fields[4] == source.address
        and any(f"pid={node.process.pid}," in fields[-1] for node in cluster.list_store_members())
    )
    require_timing(ports, "the store has no connection to the source")
    set_drop_rules(f"tcp sport {{ {ports} }} tcp dport {source.port}", hook="input")
    cluster.run_checked("rebalance", "resume")
    require(
        wait_until(
            lambda: any("new_move_count=1" in node.read_log() for node in cluster.list_store_members()), 60, 0.02
        ),
        "no move",
    )
    time.sleep(0.2)
    cluster.restart_store_empty()
    cluster.run_checked("restore", "configuration.backup")
    require(cluster.wait_until_healthy(), "the restore did not finish")
    require_timing(cluster.get_set(2)["stored_bytes"] == 0, "the order arrived before the restore")
    if not IS_CONTROL:
        set_drop_rules()
    time.sleep(15)
    log(
        "set 2 while the rebalance is paused:", {key: cluster.get_set(2)[key] for key in ("slot_count", "stored_bytes")}
    )
    cluster.run_checked("rebalance", "resume")
    exit_code = cluster.run_admin("rebalance", "wait", "--timeout", "30s", is_quiet=True).returncode
    cluster.run_admin("status")
    counts = count_read_results(cluster, paths)
    if exit_code != 0 or counts != {"intact": len(paths)}:
        return (
            f"the source ran a move that the store does not know; rebalance wait exits with {exit_code}, and reads give"
            f" {counts}"
        )


run_test(check_promise)
