"""After an upgrade, the refusal of a purge by access times ends 30 days after the first such purge (docs/find.md).

Trigger: release 0.4.0 has added a set, which owns no slot at the upgrade or at the first purge, and gets slots later.
With --control, the tested build writes the volume. The fixture is the output of a build of commit 9c76d03b.
"""
# Properties: seconds=40
import signal

from harness import Cluster, require, run_shoal, run_test
from harness.fixtures import start_from_fixture
from harness.processes import make_faketime_prefix
from harness.trees import DAY


def create_volume_with_empty_set(cluster):
    cluster.create_volume(3)
    cluster.run_checked("rebalance", "pause")
    cluster.start_servers(3)
    cluster.run_checked("add-servers", "--spares", 0)
    require(cluster.wait_until_healthy(), "the grown volume is not healthy")


def run_purge(cluster):
    arguments = "shoal:/", "--not-accessed-for", "30d", "--delete"
    return run_shoal("find", "--config", cluster.client_config, *arguments, check=False)


def check_purge():
    cluster = Cluster("60s")
    start_from_fixture(cluster, "empty-set", create_volume_with_empty_set)
    require(cluster.get_set(2)["slot_count"] == 0, "set 2 has slots before the first purge")
    run_purge(cluster)
    cluster.run_checked("rebalance", "resume")
    require(cluster.wait_for_balance(120), "the rebalance has not ended")
    for node in cluster.nodes.values():
        node.stop(signal.SIGTERM)
    for node in cluster.nodes.values():
        node.prefix = make_faketime_prefix(f"FAKETIME={31 * DAY:+d}")
        node.start()
    require(cluster.wait_until_healthy(), "the restarted volume is not healthy")
    result = run_purge(cluster)
    return result.returncode != 0 and f"31 days after the first purge: {result.stderr.strip()}"


run_test(check_purge)
