"""While one of two sets is down, a change of a shared directory on the other may wait 12 s for the failed proxy.

The owner restarts before the call, so that its new leader recalls from every set, and again during the call.
The call must then wait only for the rest, so it must return within 12 s of that restart.
With --control the second restart is omitted.
"""
# Properties: seconds=35 timeout=120
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, log, run_test

PROXY_WAIT = 12


def check_promise():
    cluster = Cluster(request_timeout="60s")
    cluster.create_volume(6)
    owner_id = cluster.locate_path("/")["inode"]["set_id"]
    clients = [cluster.connect_client(raises_errors=True) for _ in range(2)]
    for client in clients * 30:
        client.stat_path("/")
        time.sleep(0.05)
    owner_names = cluster.list_members(owner_id)
    cluster.stop_nodes(*cluster.list_members(3 - owner_id))

    def restart_owner():
        cluster.stop_nodes(*owner_names)
        for name in owner_names:
            cluster[name].start()

    restart_owner()
    clients[0].stat_path("/")
    start_time = time.monotonic()
    change = ThreadPoolExecutor(1).submit(clients[0].publish_file, "/file")
    time.sleep(5)
    restart_time = time.monotonic()
    if not IS_CONTROL:
        restart_owner()
    change.result()
    log(description := f"the create took {time.monotonic() - start_time:.1f} s")
    return time.monotonic() - restart_time >= PROXY_WAIT and description


run_test(check_promise)
