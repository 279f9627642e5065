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
    os.rmdir(f"{owner}/finished")
    relay_count = cluster.get_counters()["request_counts"].get("relay_move", 0)
    log(f"relay_count={relay_count}")
    assert relay_count > 0, "the directory was not shared"
    return relay_count > 2 * MOUNT_COUNT and f"relay_count={relay_count} for one rename and one removal"


run_test(test_relay_count)
