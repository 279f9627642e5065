"""Writes time out during an outage whose revival zeroes earlier chunks. The first fsck must report their files.

With --control, nothing is written during the outage.
"""
# Properties: seconds=20
import contextlib
import os

from harness import IS_CONTROL, Cluster, require, run_test
from harness.lost_appends import APPEND_SIZE, PATHS, append_without_member, check_damage_report


def check_fsck():
    cluster = Cluster(request_timeout="60s")
    cluster.create_volume(6)
    survivor, lost_members = append_without_member(cluster)
    cluster.stop_nodes(*(node.name for node in lost_members))
    if not IS_CONTROL:
        client = cluster.connect_client("2s", raises_errors=True)
        with contextlib.suppress(OSError):
            file = client.open_file(PATHS[0], os.O_RDWR)
            try:
                client.library.write_range(file, b"A" * APPEND_SIZE, APPEND_SIZE)
            finally:
                client.library.close(file)
        client.disconnect()
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    return check_damage_report(cluster)


run_test(check_fsck)
