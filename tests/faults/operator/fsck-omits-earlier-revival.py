"""An earlier release revived a set from a member that missed appends. fsck must report their files after the upgrade.

With --control, the tested build does the revival. If SHOAL_FIXTURE_OUTPUT is set, it also writes the data directories
to that path. The fixture is that output of a build of commit 7691dfe.
"""
# Properties: seconds=5
import os
import signal
import subprocess
from pathlib import Path

from harness import IS_CONTROL, Cluster, require, run_test
from harness.lost_appends import append_content, append_without_member, check_damage_report

FIXTURE_PATH = Path(__file__).parent.parent / "fixtures/earlier-revival.tar.xz"


def create_revived_volume(cluster):
    cluster.create_volume(6)
    cluster.revive_set(2, *append_without_member(cluster))
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    client = cluster.connect_client(raises_errors=True)
    append_content(client, "/later")
    client.disconnect()
    for node in cluster.nodes.values():
        node.stop(signal.SIGTERM)
    if output_path := os.environ.get("SHOAL_FIXTURE_OUTPUT"):
        command = ["tar", "--create", "--xz", "--sparse", "--exclude=LOG*", "--file", output_path, *cluster.nodes]
        subprocess.run(command, cwd=cluster.directory, check=True)


def check_fsck():
    cluster = Cluster(request_timeout="60s")
    if IS_CONTROL:
        create_revived_volume(cluster)
    else:
        subprocess.run(["tar", "--extract", "--file", FIXTURE_PATH], cwd=cluster.directory, check=True)
        cluster.config_addresses = [cluster.create_node("config-server").address for _ in range(3)]
        for _ in range(6):
            cluster.create_node("server")
        cluster.write_client_settings()
    for node in cluster.nodes.values():
        node.start()
    require(cluster.wait_until_healthy(), "the restarted volume is not healthy")
    return check_damage_report(cluster)


run_test(check_fsck)
