"""The source of a move fails. New servers must still relieve its destination. With --control no move is running."""
# Properties: seconds=70
import os
import time

from harness import IS_CONTROL, Cluster, log, run_test, wait_until


def check_promise():
    cluster = Cluster(capacity="256MiB")
    cluster.store_settings["replacement_delay"] = "10s"
    cluster.create_volume(6)
    client, source_names = cluster.connect_client(), cluster.list_members(2)
    for index in range(40):
        assert client.mkdir(f"/{index}", 0o755) == 0 and client.publish_file(f"/{index}/file", os.urandom(65536)) == 0
    if not IS_CONTROL:
        # The rate limit stands in for the hours that a move of a real set takes.
        cluster.run_checked("rebalance", "limit", "8KiB")
        cluster.run_checked("drain-set", 2)
    time.sleep(2)
    cluster.stop_nodes(*source_names[:2])
    time.sleep(6)
    cluster.run_checked("rebalance", "limit", 0)
    if not IS_CONTROL:
        cluster.run_checked("drain-set", 2, "--cancel")
    cluster.start_servers(6)
    cluster.run_checked("add-servers")
    is_relieved = wait_until(lambda: cluster.get_set(1)["slot_count"] < 32768, 50, 1)
    log(cluster.describe_sets())
    if not is_relieved:
        cluster.run_admin("status")
        return f"the healthy set 1 gave no slot to the new sets in 50 s; warnings={cluster.get_status()['warnings']}"


run_test(check_promise)
