"""Spares stop sending heartbeats while the metrics of the configuration leader are read.

With --control, the spares keep running.
"""
import signal
import time
import urllib.request

# Properties: seconds=10
from harness import IS_CONTROL, Cluster, log, make_content, require, run_test, wait_until

SPARE_COUNT = 20
ROUND_COUNT = 6


def can_read_metrics(node):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        opener.open(f"http://{node.settings['metrics_address']}/metrics", timeout=60).read()
        return True
    except OSError:
        return False


def check_promise():
    cluster = Cluster()
    store_nodes = [
        cluster.create_node("config-server", metrics_address=f"127.0.0.1:{9100 + index}") for index in range(3)
    ]
    cluster.config_addresses = [node.address for node in store_nodes]
    for node in store_nodes:
        node.start()
    cluster.start_servers(15)
    cluster.run_checked("create-volume")
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    require(cluster.connect_client().publish_file("/file", make_content("file", 60 << 20)) == 0, "publish failed")
    # The status examines every spare that is too small, which widens the race.
    spares = [cluster[name] for name in cluster.start_servers(SPARE_COUNT, capacity="2MiB")]
    cluster.run_checked("add-servers", "--spares", SPARE_COUNT)
    leader = next(node for node in store_nodes if node.address == cluster.get_status()["config_store"]["leader"])
    for round_index in range(ROUND_COUNT):
        for spare in [] if IS_CONTROL else spares:
            spare.process.send_signal(signal.SIGSTOP)
        time.sleep(3.5)
        deadline, request_count = time.monotonic() + 2, 0
        while (has_reply := can_read_metrics(leader)) and time.monotonic() < deadline:
            request_count += 1
        log(f"round_index={round_index} request_count={request_count}")
        for spare in spares:
            spare.process.send_signal(signal.SIGCONT)
            time.sleep(0.05)
        if wait_until(lambda: not leader.is_running(), 0 if has_reply else 10):
            return f"the configuration leader exited with {leader.process.returncode} when a spare became silent"
        if not has_reply:
            return "a request for the configuration leader's metrics failed when a spare became silent"
        time.sleep(1)


run_test(check_promise)
