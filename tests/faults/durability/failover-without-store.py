"""The store is down, and both sets are idle, for longer than the witness lease. Each set's leader is then killed,
stopped and paused in turn, and all servers restart. No publish may fail. With --control, the store runs.
"""
# Properties: seconds=75
import signal
import time

from harness import IS_CONTROL, Cluster, count_read_results, log, make_directory_on_set
from harness import make_content, require_within, run_test

WITNESS_LEASE_SECONDS = 25


def check_failovers():
    cluster = Cluster("15s")
    cluster.create_volume(6)
    client, paths, failures = cluster.connect_client(), [], []
    directories = [make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2)]

    def publish_on_each_set(description):
        start_time = time.monotonic()
        for directory in directories:
            paths.append(path := f"{directory}/{len(paths)}")
            if (result := client.publish_file(path, make_content(path, 4096))) != 0:
                failures.append(f"a publish failed after {description}: {result=}")
        log(f"{description}: {time.monotonic() - start_time:.3f} s")

    def has_all_members():
        return [item["health"] for item in cluster.get_sets().values()] == ["healthy"] * 2

    if not IS_CONTROL:
        cluster.stop_nodes("c1", "c2", "c3")
    time.sleep(WITNESS_LEASE_SECONDS + 1)
    publish_on_each_set("the idle period")
    for signal_number in signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP:
        for set_id in 1, 2:
            leader = cluster[cluster.list_members(set_id)[0]]
            leader.process.send_signal(signal_number)
            publish_on_each_set(f"{signal_number.name} of the leader of set {set_id}")
            leader.stop()
            leader.start()
            require_within(has_all_members, 60, "the return of the former leader")
    absent_name = cluster.list_members(1)[0]
    cluster.stop_nodes(*cluster.server_names)
    for name in set(cluster.server_names) - {absent_name}:
        cluster[name].start()
    publish_on_each_set("the restart of all servers but one")
    counts = count_read_results(cluster, paths)
    return failures or (counts != {"intact": len(paths)} and f"the acknowledged files are {counts}")


run_test(check_failovers)
