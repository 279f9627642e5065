"""The leader's large packets to its followers are dropped, as with a wrong MTU. The followers reach each other and the
client, so one of them must take over. With --control all packets between the leader and its followers are dropped.
With --partition, all its packets to one follower are.
"""
# Properties: seconds=25 timeout=90 variant=partition
import sys

from harness import IS_CONTROL, BridgedCluster, run_test


def check_promise():
    cluster = BridgedCluster(3, request_timeout="15s")
    client = cluster.connect_client(raises_errors=True)
    client.publish_file("/first")
    leader, *followers = cluster.list_members()
    if IS_CONTROL:
        cluster.set_partition([leader], followers)
    elif "--partition" in sys.argv:
        source, first, second = map(cluster.get_ip_address, [leader, *followers])
        cluster.set_drop_rules(
            f"meta length > 1000 ip saddr {source} ip daddr {first}", f"ip saddr {source} ip daddr {second}"
        )
    else:
        cluster.drop_large_packets(leader, followers)
    try:
        client.publish_file("/second", bytes(8192))
    except TimeoutError:
        return f"a publish timed out: faulty_server={leader} leader={cluster.get_leader()}"


run_test(check_promise)
