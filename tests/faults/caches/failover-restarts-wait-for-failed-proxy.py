"""While one of two sets is down, a change of a shared directory on the other may wait 4.8 s for the failed proxy.

The owner restarts before the call, so that its new leader recalls from every set, and again during the call.
The call must then wait only for the rest: for 4.8 s in all, apart from the owner's outage.
With --control the second restart is omitted.
"""
# Properties: seconds=35 timeout=120
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, log, require_timing, require_within, run_test

PROXY_WAIT = 4.8
SHARING_CLIENT_COUNT = 4
# The elapsed time is logged every 0.25 s, and the client retries after the outage with a backoff.
ALLOWANCE = 2


def check_promise():
    cluster = Cluster(request_timeout="60s")
    cluster.create_volume(6)
    owner_id = cluster.locate_path("/")["inode"]["set_id"]
    clients = [cluster.connect_client(raises_errors=True) for _ in range(SHARING_CLIENT_COUNT)]
    for client in clients * 15:
        client.stat_path("/")
        time.sleep(0.05)
    owner_names = cluster.list_members(owner_id)
    cluster.stop_nodes(*cluster.list_members(3 - owner_id))

    def restart_owner():
        cluster.stop_nodes(*owner_names)
        for name in owner_names:
            cluster[name].start()

    def count_elections():
        return sum(cluster[name].read_log().count("raft: elected") for name in owner_names)

    restart_owner()
    clients[0].stat_path("/")
    start_time = time.monotonic()
    change = ThreadPoolExecutor(1).submit(clients[0].publish_file, "/file")
    time.sleep(3)
    require_timing(not change.done(), "the create did not wait for the failed proxy")
    restart_time, election_count = time.monotonic(), count_elections()
    if not IS_CONTROL:
        restart_owner()
        require_within(lambda: count_elections() > election_count, 60, "an election")
    outage_duration = time.monotonic() - restart_time
    change.result()
    duration = time.monotonic() - start_time
    log(description := f"the create took {duration:.1f} s, and the outage {outage_duration:.1f} s")
    return duration - outage_duration >= PROXY_WAIT + ALLOWANCE and description


run_test(check_promise)
