"""A client's `servers` lists a server with a revoked credential, which serves a volume of its own.

With --alone, the settings list no other server. With --control, they do not list that server.
"""
import os
import sys

# Properties: seconds=15 variant=alone
from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, run_test
from harness.files import write_settings

MOUNT_COUNT = 20


def test_revoked_server():
    cluster = Cluster(mount_options="spin_duration=0s", spin_duration="0s")
    cluster.issue_credential("leaked", "server", "--name", "leaked")
    cluster.create_volume(3, credential=f"{TEST_DIRECTORY}/leaked.pem")
    revoked_address = cluster["s1"].address

    # The real volume, with the same authority.
    cluster.stop_nodes("c1", "c2", "c3")
    cluster.nodes = {}
    os.mkdir(f"{TEST_DIRECTORY}/real")
    cluster.disks = dict.fromkeys(("c1", "c2", "c3", "s1", "s2", "s3"), f"{TEST_DIRECTORY}/real")
    cluster.create_volume(3)
    os.mkdir(cluster.mount_volume("writer") + "/expected")
    cluster.run_checked("credentials", "revoke", "leaked", "--allow-unused")

    addresses = [cluster["s1"].address, cluster["s2"].address, cluster["s3"].address if IS_CONTROL else revoked_address]
    if "--alone" in sys.argv:
        addresses = addresses[-1:]
    config = write_settings(f"{TEST_DIRECTORY}/reader.toml", dict(servers=addresses, credential="client.pem"))
    for index in range(MOUNT_COUNT):
        if (names := os.listdir(cluster.mount_volume(f"reader{index}", config=config))) != ["expected"]:
            return f"mount {index} shows the volume of the revoked server: names={names}"
    return None


run_test(test_revoked_server)
