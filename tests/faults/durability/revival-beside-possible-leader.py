"""Loses the old and the new member while a set has four voters, cuts the link between the two that stay,
and asks for a revival. With --control, the replacement finishes first, so that the set has three voters.
"""
import signal
import subprocess
import time

# Properties: seconds=40
from harness import (
    IS_CONTROL,
    SHOAL,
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
    cluster.create_volume(6, 3)
    paths = [f"/file-{index}" for index in range(20)]
    publish_files(cluster.connect_client(), paths)
    replica_set = cluster.get_set(1)
    old = cluster[replica_set["leader"]]
    staying = [cluster[name] for name in replica_set["servers"] if name != old.name]
    if not IS_CONTROL:
        # Only the next leader removes the old member, and no other server can collect enough votes.
        other_ports = ", ".join(str(node.port) for node in cluster.list_nodes("server") if node is not old)
        set_drop_rules(f"meta skgid {{ {other_ports} }} tcp dport {{ {other_ports} }}", hook="output")
    replacement = subprocess.Popen([SHOAL, "replace-server", old.name, "--config", cluster.admin_config])
    require(
        wait_until(lambda: any("voter_count=4" in node.read_log() for node in (old, *staying)), 20, 0),
        "no fourth voter",
    )
    time.sleep(3 if IS_CONTROL else 0.008)
    for node in cluster.list_nodes("server"):
        node.process.send_signal(signal.SIGSTOP)
    replacement.wait()
    new = next(
        node
        for node in cluster.list_nodes("server")
        if node.name not in replica_set["servers"] and "raft:" in node.read_log()
    )
    last_change = max(
        line
        for node in cluster.list_nodes("server")
        for line in node.read_log().splitlines()
        if "raft: membership" in line
    )
    require_timing(IS_CONTROL or "voter_count=4" in last_change, "the period with four voters was missed")
    for node in cluster.list_nodes("server"):
        node.stop()
    ports = ", ".join(str(node.port) for node in staying)
    set_drop_rules(f"tcp dport {{ {ports} }}", hook="input")
    for node in cluster.list_nodes("server"):
        if node not in (old, new):
            node.start()
    time.sleep(34)
    result = cluster.run_admin(
        "revive-set", 1, "--lost", new.name, *([] if IS_CONTROL else ["--lost", old.name]), "--dry-run"
    )
    require_timing(IS_CONTROL or "of its 3 voters" not in result.stderr, "the two members did not log the fourth voter")
    set_drop_rules()
    require(wait_until(lambda: cluster.get_set(1)["leader"], 30), "the two members elect no leader")
    log("after the partition, without a revival:", count_read_results(cluster, paths))
    if result.returncode == 0:
        return "revive-set accepts a set whose two running members can elect a leader"


run_test(check_promise)
