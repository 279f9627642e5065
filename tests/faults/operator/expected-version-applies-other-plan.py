"""The spare that a dry run has chosen fails before the operator applies that plan with --expected-version.

With --control, it keeps running.
"""
import json
import time

# Properties: seconds=20
from harness import IS_CONTROL, Cluster, require, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    cluster.start_servers(1)
    cluster.start_servers(1, failure_domain="s2")
    cluster.run_checked("add-servers")
    time.sleep(2)
    cluster.run_admin("replace-server", "s1", "--dry-run")
    plan = json.loads(cluster.run_checked("replace-server", "s1", "--dry-run", "--json").stdout)
    expected_names = plan["replica_sets"][0]["servers"]
    require("s4" in expected_names, "the dry run did not choose s4")
    if not IS_CONTROL:
        cluster["s4"].stop()
    time.sleep(6)
    result = cluster.run_admin("replace-server", "s1", "--expected-version", plan["config_version"])
    require(result.returncode == 0 or not IS_CONTROL, "the unchanged plan was refused")
    if result.returncode == 0 and (names := cluster.get_set(1)["servers"]) != expected_names:
        return f"--expected-version applied the members {names}, but the dry run showed {expected_names}"


run_test(check_promise)
