"""Two members that were declared lost return with their disks after a revival, while the store and the revived set
are down. A client from before the revival writes. With --control, the store keeps running.
"""
# Properties: seconds=100
import time

from harness import IS_CONTROL, Cluster, publish_files, require, require_within, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(5, 2)
    former_client = cluster.connect_client("20s")
    publish_files(former_client, ["/before-revival"])
    time.sleep(3)
    former_names = cluster.list_members(1)[:2]
    cluster.stop_nodes(*former_names)
    arguments = ["revive-set", 1, "--lost", former_names[0], "--lost", former_names[1], "--accept-data-loss"]
    time.sleep(30)
    require_within(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 60, "the revival")
    require_within(lambda: cluster.get_set(1)["health"] == "healthy", 60, "the rebuild")
    require(cluster.wait_until_healthy(), "the recovery did not end")

    stopped_names = [*cluster.list_members(1), *([] if IS_CONTROL else ["c1", "c2", "c3"])]
    cluster.stop_nodes(*stopped_names)
    for name in former_names:
        cluster[name].start()
        time.sleep(2)
    result = former_client.publish_file("/after-revival", b"content")
    for name in stopped_names:
        cluster[name].start()
    cluster.stop_nodes(*former_names)
    content = cluster.connect_client("60s").read_file("/after-revival")
    if result == 0 and content != b"content":
        return f"the former members confirmed a file that is lost: {content=}"


run_test(check_promise)
