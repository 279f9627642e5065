"""A member that was added after the backup is down during the restore. It returns, and later its disk is swapped.

With --control, it is up during the restore.
"""
import signal
import time

# Properties: seconds=60
from harness import IS_CONTROL, Cluster, log, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    cluster.run_checked("backup", "configuration.backup")
    name = cluster.start_servers(3)[0]
    cluster.run_checked("add-servers")
    cluster.run_checked("rebalance", "wait", "--timeout", "60s")
    if not IS_CONTROL:
        cluster[name].stop(signal.SIGTERM)
    cluster.restart_store_empty()
    time.sleep(5)
    cluster.run_checked("restore", "configuration.backup")
    require(
        wait_until(lambda: cluster.get_status()["health"] in ("healthy", "degraded"), 40), "the restore did not finish"
    )
    failures = []
    if not IS_CONTROL:
        cluster.run_admin("status")
        if name not in [server["name"] for server in cluster.get_status()["servers"]]:
            failures.append(f"status does not list the down member {name} among the servers")
        for command in ("replace-server", "remove-server"):
            if "no server has registered" in cluster.run_admin(command, name, "--dry-run").stderr:
                failures.append(f"{command} does not know it")
        cluster[name].start()
    require(cluster.wait_until_healthy(), "the cluster is not healthy after the restore")
    time.sleep(2)
    cluster.run_admin("status", "--servers")
    log("starting", name, "with an empty data directory")
    cluster[name].erase_disk()
    cluster[name].start()
    time.sleep(6)
    if not cluster.wait_until_healthy(40):
        cluster.run_admin("status")
        failures.append("it is not rebuilt after a disk swap")
    return "; ".join(failures)


run_test(check_promise)
