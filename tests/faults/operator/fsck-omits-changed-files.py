"""A revival zeroes chunks of files, and a client appends to them before fsck runs, as a waiting writer does.

fsck must report the files. With --control, no file changes after the revival.
"""
# Properties: seconds=5
from harness import IS_CONTROL, Cluster, require, run_test
from harness.lost_appends import APPEND_SIZE, PATHS, append_content, append_without_member, check_damage_report


def check_fsck():
    cluster = Cluster(request_timeout="60s")
    cluster.create_volume(6)
    cluster.revive_set(2, *append_without_member(cluster))
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    if not IS_CONTROL:
        client = cluster.connect_client(raises_errors=True)
        for path in PATHS:
            append_content(client, path, APPEND_SIZE)
        client.disconnect()
    return check_damage_report(cluster)


run_test(check_fsck)
