"""A paused spare delays `replace-server`, and a member and the other spare are reserved meanwhile.

With --control, they are reserved afterwards.
"""
# Properties: seconds=15
import concurrent.futures
import signal
import time

from harness import IS_CONTROL, Cluster, require, require_within, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(5, 2)
    members = cluster.get_set(1)["servers"]
    spare, paused_spare = (name for name in cluster.server_names if name not in members)
    stop_command = ("safe-to-stop", members[0], spare)
    require_within(lambda: cluster.run_admin(*stop_command, "--dry-run").returncode == 0, 60, "a possible stop")
    cluster[paused_spare].process.send_signal(signal.SIGSTOP)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        replacement = executor.submit(cluster.run_admin, "replace-server", members[1], "--spare", spare)
        time.sleep(3 if IS_CONTROL else 0.1)
        is_reserved = cluster.run_admin(*stop_command).returncode == 0
    is_replaced = replacement.result().returncode == 0
    require(is_replaced or "reserved by safe-to-stop" in replacement.result().stderr, "replace-server failed")
    if is_reserved and is_replaced:
        return f"{members[0]} and {spare} may stop together, although both are members of set 1"


run_test(check_promise)
