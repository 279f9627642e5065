"""Revives a set, and restores a backup from after the revival. Later the two former members start while the set
has no leader. All servers reach the store. With --control, the store is not restored.
"""
import errno
import time

# Properties: seconds=110
from harness import (
    IS_CONTROL,
    Cluster,
    count_read_results,
    log,
    make_content,
    publish_files,
    require,
    run_test,
    wait_until,
)


def check_promise():
    cluster = Cluster()
    cluster.create_volume(5, 2)
    idle_client = cluster.connect_client()
    publish_files(idle_client, ["/before-revival"])
    time.sleep(3)
    *former_members, survivor = [cluster[name] for name in cluster.get_set(1)["servers"]]
    for node in former_members:
        node.stop()
    time.sleep(30)
    command = [
        "revive-set",
        1,
        "--lost",
        former_members[0].name,
        "--lost",
        former_members[1].name,
        "--accept-data-loss",
    ]
    require(wait_until(lambda: cluster.run_admin(*command, is_quiet=True).returncode == 0, 60, 1), "no revival")
    require(wait_until(lambda: cluster.get_set(1)["health"] == "healthy", 30), "the revived set is not healthy")
    require(cluster.wait_until_healthy(), "the recovery did not end")
    publish_files(cluster.connect_client(), ["/after-revival"])
    members = [cluster[name] for name in cluster.get_set(1)["servers"]]
    if not IS_CONTROL:
        cluster.run_checked("backup", "configuration.backup")
        cluster.restart_store_empty()
        cluster.run_checked("restore", "configuration.backup")
        time.sleep(5)

    for node in members:
        node.stop()
    time.sleep(7)  # The store notices that the set has no leader.
    for node in former_members:
        node.start()
    time.sleep(4)
    read_result = idle_client.read_file("/after-revival")
    publish_result = idle_client.publish_file("/during-outage", make_content("/during-outage", 4096))
    for node in cluster.nodes.values():
        if not node.is_running():
            node.start()
    time.sleep(6)
    counts = count_read_results(cluster, ["/during-outage"])
    log(f"read_result={read_result!r:.20} publish_result={publish_result} later read: {counts}")
    if read_result == -errno.ENOENT or (publish_result == 0 and counts != {"intact": 1}):
        return "the former members served a stale read, or acknowledged a file that is now lost"


run_test(check_promise)
