"""Set 1 is down while set 2 is revived, and returns while the store is down. The revival gives a file two names and one
link. Set 2 must not serve the second name before the recovery. Afterwards, the file must keep only its new name.
With --control, the store runs.
"""
# Properties: seconds=75
import errno
import signal
import time

from harness import IS_CONTROL, Cluster, make_directory_on_set, require, require_within, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    client = cluster.connect_client()
    intact, revived = (make_directory_on_set(cluster, client, f"set{set_id}-", set_id) + "/file" for set_id in (1, 2))
    require(client.publish_file(intact, b"content") == 0 and client.rename(intact, revived, 0) == 0, "publish failed")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    require(client.rename(revived, intact, 0) == 0, "rename failed")
    time.sleep(3)
    intact_names = cluster.list_members(1)
    cluster.stop_nodes(*intact_names)
    cluster.revive_set(2, survivor, lost_members)
    require_within(lambda: cluster.get_set(2)["health"] == "healthy", 60, "the revived set")
    if not IS_CONTROL:
        cluster.stop_nodes(*(node.name for node in cluster.list_store_members()))
    for name in intact_names:
        cluster[name].start()
    if not IS_CONTROL:
        if (result := cluster.connect_client("5s").read_file(revived)) != -errno.ETIMEDOUT:
            return f"the revived set served a client before the recovery: {result=}"
        for node in cluster.list_store_members():
            node.start()
    require(cluster.wait_until_healthy(), "the recovery did not end")
    if (result := client.unlink(intact)) != -errno.ESHUTDOWN:
        return f"a client from before the revival was not evicted: {result=}"
    client = cluster.connect_client()
    if (result := client.unlink(revived)) != -errno.ENOENT:
        return f"the recovery has kept the old name: {result=}"
    time.sleep(42)  # The grace period of an unlinked file is 34 s.
    result = client.read_file(intact)
    return result != b"content" and f"the remaining name is unreadable: {result=}"


run_test(check_promise)
