"""Data directories of three configuration servers and six storage servers that an earlier release has written."""
import os
import signal
import subprocess
from pathlib import Path

from . import IS_CONTROL, require


def start_from_fixture(cluster, fixture_name, create_volume, expects_health=True):
    """Starts the nodes on the fixture's directories. With --control, `create_volume(cluster)` writes them instead.

    If SHOAL_FIXTURE_OUTPUT is set too, they are archived at that path.
    """
    if IS_CONTROL:
        create_volume(cluster)
        for node in cluster.nodes.values():
            node.stop(signal.SIGTERM)
        if path := os.environ.get("SHOAL_FIXTURE_OUTPUT"):
            command = ["tar", "--create", "--xz", "--sparse", "--exclude=LOG*", "--file", path, *cluster.nodes]
            subprocess.run(command, cwd=cluster.directory, check=True)
    else:
        path = Path(__file__).parent.parent / f"fixtures/{fixture_name}.tar.xz"
        subprocess.run(["tar", "--extract", "--file", path], cwd=cluster.directory, check=True)
        cluster.config_addresses = [cluster.create_node("config-server").address for _ in range(3)]
        for _ in range(6):
            cluster.create_node("server")
        cluster.write_client_settings()
    for node in cluster.nodes.values():
        node.start()
    require(not expects_health or cluster.wait_until_healthy(), "the restarted volume is not healthy")
