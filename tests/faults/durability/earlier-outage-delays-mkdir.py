"""A set is paused for 5 s while a client creates directories, and then serves for 20 s. Its servers are then killed.

The client's mkdir in a narrow directory of another set must continue. It waits 8 s if the late answer to a probe
of the first outage is still the client's round-trip time for that set.
With --recent, the set serves for only 4 s. With --control, the first outage is omitted.
"""
# Properties: seconds=40 variant=recent
import signal
import sys
import time

from harness import IS_CONTROL, Cluster, log, run_test, signal_processes

MAX_MKDIR_SECONDS = 6
OUTAGE_INTERVAL_SECONDS = 4 if "--recent" in sys.argv else 20


def measure_slowest_mkdir(client, prefix):
    durations = []
    for index in range(20):
        start_time = time.monotonic()
        client.mkdir(f"/{prefix}{index}", 0o755)
        durations.append(time.monotonic() - start_time)
    return max(durations)


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    root_set_id = cluster.locate_path("/")["inode"]["set_id"]
    members = cluster.list_members(next(set_id for set_id in cluster.get_sets() if set_id != root_set_id))
    client = cluster.connect_client(raises_errors=True)
    measure_slowest_mkdir(client, "before")
    if not IS_CONTROL:
        process_ids = [cluster[name].process.pid for name in members]
        signal_processes(process_ids, signal.SIGSTOP)
        time.sleep(1)
        log(f"first outage: slowest mkdir took {measure_slowest_mkdir(client, 'first'):.1f} s")
        time.sleep(4)
        signal_processes(process_ids, signal.SIGCONT)
    time.sleep(OUTAGE_INTERVAL_SECONDS)
    cluster.stop_nodes(*members)
    seconds = measure_slowest_mkdir(client, "second")
    log(f"slowest mkdir took {seconds:.1f} s")
    return seconds > MAX_MKDIR_SECONDS and f"mkdir in another set's directory took {seconds:.1f} s"


run_test(check_promise)
