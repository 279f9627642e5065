"""A critical alert is active whenever `shoal status` reports that the volume does not serve and calls time out.

Promise: "An alert is `critical` if data is unavailable" (docs/metrics.md).

Trigger: the link between two sets fails during a handoff, so that slots have no owner. With --recovery, a recovery
waits, because the configuration servers cannot connect to the storage servers, whose heartbeats still arrive.
With --control, two members of a set are killed instead. Needs `prometheus` in PATH, as alerts-miss-faults does.
"""
# Properties: seconds=60 variant=recovery
import os
import subprocess
import sys
import time

from harness import (
    IS_CONTROL,
    SHOAL,
    block_connections,
    format_set,
    log,
    require,
    require_timing,
    require_within,
    run_test,
    start_thread,
    wait_until,
)
from harness.set_link import Link
from monitoring import MonitoredCluster, query_prometheus, start_prometheus


def list_active_alerts():
    """Returns the severities by name. An alert is active before its `for` duration has passed."""
    return {item["labels"]["alertname"]: item["labels"]["severity"] for item in query_prometheus("alerts")["alerts"]}


def stall_handoff(cluster, client, link):
    probe_file, reply_times = client.open_file("/file", os.O_RDWR), [time.monotonic()]

    def probe_moving_slots():
        while client.library.ftruncate(probe_file, 100) == 0:
            reply_times.append(time.monotonic())
            time.sleep(0.02)

    start_thread(probe_moving_slots)
    # The delay only makes the handoff long enough to aim at.
    link.delay_s = 0.3
    cluster.run_checked("drain-set", 1)
    deadline = time.monotonic() + 60
    while (silence_s := time.monotonic() - reply_times[-1]) < 2:
        require_timing(time.monotonic() < deadline, "the handoff was not observed")
        link.is_up.set() if silence_s < 0.2 else link.is_up.clear()
        time.sleep(0.005)
    require_timing(wait_until(lambda: "have no owner" in str(cluster.get_status()), 30), "the handoff has not stalled")


def stall_recovery(cluster):
    environment = dict(os.environ, SHOAL_ADMIN_CONFIG=cluster.admin_config)
    subprocess.Popen([SHOAL, "fsck", "--repair", "--force"], env=environment)
    require_within(lambda: cluster.get_status()["health"] == "recovering", 30, "the start of the recovery")
    time.sleep(0.5)
    servers = cluster.list_nodes("server")
    block_connections((source, node) for source in cluster.list_store_members() for node in servers)
    time.sleep(5)
    require_timing(cluster.get_status()["health"] == "recovering", "the recovery has ended")


def check_promise():
    cluster = MonitoredCluster()
    cluster.create_volume(3)
    source_group_ids = format_set(node.port for node in cluster.list_nodes("server"))
    link = Link([cluster[name].address for name in cluster.start_servers(3)], source_group_ids)
    cluster.run_checked("add-servers")
    require(cluster.wait_for_balance(120), "the rebalance did not end")
    client = cluster.connect_client("8s")
    require(client.publish_file("/file", b"content") == 0, "shoal_publish failed")
    require_timing(cluster.locate_path("/file")["inode"]["set_id"] == 1, "the file is not on set 1")
    start_prometheus([node.settings["metrics_address"] for node in cluster.nodes.values()])
    if IS_CONTROL:
        cluster.stop_nodes(*cluster.list_members(1)[:2])
    elif "--recovery" in sys.argv:
        stall_recovery(cluster)
    else:
        stall_handoff(cluster, client, link)
    if wait_until(lambda: "critical" in list_active_alerts().values(), 30, 1):
        return None
    command = [SHOAL, "du", "--config", cluster.client_config, "shoal:/file"]
    result = subprocess.run(command, capture_output=True, text=True)
    health = cluster.get_status()["health"]
    log(cluster.run_admin("status", is_quiet=True).stdout)
    require_timing(result.returncode != 0 and health in ("unavailable", "recovering"), f"the volume serves: {health=}")
    return f"{health=} and {result.stderr.strip()!r}, but no critical alert is active: alerts={list_active_alerts()}"


run_test(check_promise)
