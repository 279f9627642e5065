"""One follower's link has a round trip of 400 ms, and the leader is killed. With --control the round trip is 100 ms.
"""
# Properties: seconds=80 timeout=170 needs=tun
import time

from harness import IS_CONTROL, BridgedCluster, log, require_timing, run_test


def check_promise():
    cluster = BridgedCluster(3, request_timeout="40s")
    client = cluster.connect_client(raises_errors=True)
    leader, follower, _ = cluster.list_members()
    delay_ms = 50 if IS_CONTROL else 200
    cluster.add_delay(follower, delay_ms)
    time.sleep(35)  # The first late heartbeat lengthens the election timeout. That addition halves every 10 s.
    client.publish_file("/first", b"")
    require_timing(cluster.list_members()[0] == leader, "the leader has changed")
    cluster.stop_nodes(leader)
    start = time.monotonic()
    try:
        client.publish_file("/second", b"")
    except TimeoutError as error:
        log(error, cluster.get_status()["replica_sets"][0]["health"])
        return 1
    log(f"the publish took {time.monotonic() - start:.2f} s")
    return 0


run_test(check_promise)
