"""The rename or removal of a directory that a few mounts poll is relayed to every set, not just to their proxies."""
# Properties: seconds=20 cores=1
import os
import time

from harness import Cluster, log, run_test

SERVER_COUNT = 24
MOUNT_COUNT = 5  # The pollers make the directory shared.
POLL_COUNT = 3
POLL_PERIOD_SECONDS = 2.5


def test_relay_count():
    cluster = Cluster()
    cluster.create_volume(SERVER_COUNT)

    def count_relays():
        return cluster.get_counters()["request_counts"].get("relay_move", 0)

    owner, poller, *other_pollers = (cluster.mount_volume(f"m{index}") for index in range(MOUNT_COUNT))
    os.mkdir(f"{owner}/task")
    os.chdir(f"{poller}/task")
    try:
        for _ in range(POLL_COUNT):
            time.sleep(POLL_PERIOD_SECONDS)
            assert not any(os.path.exists(f"{mount}/task/output") for mount in (poller, *other_pollers))
        os.rename(f"{owner}/task", f"{owner}/finished")
        assert os.getcwd() == f"{poller}/finished"
    finally:
        os.chdir("/")
    rename_count = count_relays()
    os.rmdir(f"{owner}/finished")
    removal_count = count_relays() - rename_count
    log(description := f"rename_count={rename_count} removal_count={removal_count}")
    assert cluster.get_counters()["request_counts"].get("proxy_read") and rename_count, "the directory was not shared"
    return max(rename_count, removal_count) > MOUNT_COUNT and description


run_test(test_relay_count)
