"""One member of a new set fails during a growth, and there is no spare. The move must still finish.

With --control, the member is restarted.
"""
# Properties: seconds=35
from harness import IS_CONTROL, Cluster, publish_files, require, require_within, run_test


def check_growth():
    cluster = Cluster()
    cluster.create_volume(3)
    publish_files(cluster.connect_client(), [f"/file{index}" for index in range(20)])
    cluster.run_checked("rebalance", "pause")
    member = cluster[cluster.start_servers(3)[0]]
    cluster.run_checked("add-servers")
    require(cluster.get_leader(2), "set 2 has no leader")
    require_within(lambda: "raft: rejoined" in member.read_log(), 60, "the member has joined its set")
    member.stop()
    if IS_CONTROL:
        member.start()
    cluster.run_checked("rebalance", "resume")
    if not cluster.wait_for_balance(20):
        return f"the growth has not finished after 20 s: warnings={cluster.get_status().get('warnings')}"


run_test(check_growth)
