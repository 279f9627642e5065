"""Prometheus evaluates the shipped alert rules on a running cluster. Each fault must activate exactly its alerts.

An alert is active before its `for` duration has passed. alert_timelines.yml checks what takes hours.
"""
# Properties: seconds=45
import os
import pathlib

from harness import MIB, get_call_result, log, require, run_command, run_test, wait_until, write_file
from monitoring import RULES_PATH, MonitoredCluster, query_prometheus, start_prometheus

TEST_SOURCE_DIRECTORY = pathlib.Path(__file__).parent
MOUNT_ADDRESS = "127.0.0.1:9200"
# The machine's load can activate these.
LOAD_ALERTS = {"ShoalSlowSyncs", "ShoalFrequentElections", "ShoalWrongClock", "ShoalMountStalled"}


def list_rules():
    return [rule for group in query_prometheus("rules")["groups"] for rule in group["rules"]]


def expect_alerts(state, expected_names):
    def list_active_names():
        return {rule["name"] for rule in list_rules() if rule["alerts"] or rule["health"] != "ok"} - LOAD_ALERTS

    log(f"waiting for the alerts of {state}")
    if not wait_until(lambda: list_active_names() == expected_names, 90):
        return [f"{state}: active alerts={sorted(list_active_names())}, expected={sorted(expected_names)}"]
    return [f"{state}: {rule}" for rule in list_rules() if rule["health"] != "ok" or "error expanding" in str(rule)]


def check_promise():
    run_command("promtool", "check", "rules", "--lint-fatal", RULES_PATH)
    timelines = run_command("promtool", "test", "rules", TEST_SOURCE_DIRECTORY / "alert_timelines.yml", check=False)
    problems = [timelines.stdout + timelines.stderr] if timelines.returncode != 0 else []

    cluster = MonitoredCluster()
    cluster.create_volume(4, spare_count=1)
    mount = cluster.add_mount(options="metrics_address=" + MOUNT_ADDRESS)
    cluster.run_checked("project", "create", "/project", "--max-bytes", "20MiB", "--max-files", "20")
    write_file(mount.path + "/project/first", os.urandom(MIB))
    start_prometheus([MOUNT_ADDRESS, *(node.settings["metrics_address"] for node in cluster.nodes.values())])
    problems += expect_alerts("a healthy cluster", set())

    for index in range(18):
        write_file(f"{mount.path}/project/{index}", os.urandom(MIB))
    problems += expect_alerts("a full project", {"ShoalProjectBytesNearQuota", "ShoalProjectFilesNearQuota"})
    cluster.run_checked("project", "set", "/project", "--max-bytes", "none", "--max-files", "none")

    members = cluster.list_members()
    server_alerts = {"ShoalServerDown", "ShoalProcessUnresponsive"}
    cluster.stop_nodes(members[0])
    problems += expect_alerts("one dead server", server_alerts | {"ShoalSetDegraded"})
    cluster.stop_nodes(members[1])
    require(get_call_result(os.mkdir, mount.path + "/new") == "ETIMEDOUT", "mkdir did not time out in the outage")
    mount_alerts = {"ShoalMountErrors"}  # It stays active for 10 minutes.
    problems += expect_alerts("two dead servers", server_alerts | mount_alerts | {"ShoalSetUnavailable"})
    cluster.stop_nodes(*cluster.nodes)
    problems += expect_alerts("a dead cluster",
                              mount_alerts | {"ShoalConfigurationStoreDown", "ShoalProcessUnresponsive"})
    for node in cluster.nodes.values():
        node.start()
    return problems + expect_alerts("the restarted cluster", mount_alerts)


run_test(check_promise)
