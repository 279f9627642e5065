"""Two members are cut off from all other servers, and empty servers at other addresses take their names. The revival
then needs no --lost. Once its recovery has ended, the former members must confirm no write.

With --control, the former members are stopped.
"""
# Properties: seconds=60
import time

from harness import IS_CONTROL, Cluster, block_connections, publish_files, require, require_within, run_test


def check_former_members():
    cluster = Cluster()
    cluster.create_volume(3)
    former_client = cluster.connect_client("3s")
    publish_files(former_client, ["/before-revival"])
    leader = cluster[cluster.get_leader(1)]
    survivor, follower = (cluster[name] for name in cluster.list_members(1) if name != leader.name)
    former_members = [leader, follower]
    replacements = [cluster.create_node("server", name=node.name, failure_domain=node.name) for node in former_members]
    other_nodes = [node for node in cluster.nodes.values() if node not in former_members]
    pairs = [(former, other) for former in former_members for other in other_nodes]
    block_connections(pairs + [(other, former) for former, other in pairs])
    if IS_CONTROL:
        cluster.stop_nodes(leader.name, follower.name)
    for node in replacements:
        node.start()
    arguments = ["revive-set", 1, "--accept-data-loss"]
    require_within(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 60, "the revival")
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    time.sleep(0.5)
    return former_client.publish_file("/after-revival") == 0 and "the former members still confirm files"


run_test(check_former_members)
