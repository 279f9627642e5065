"""A mount holds 100 files open on 4 sets. It must send at most 2 requests a second, and see a later write."""
# Properties: seconds=20 timeout=300
import collections
import os
import time

from harness import LocalCluster, log, publish_files, run_test, wait_until, write_file

SET_COUNT = 4


def list_violations():
    cluster = LocalCluster(3 * SET_COUNT)
    client = cluster.connect_client(raises_errors=True)
    for index in range(100):
        client.mkdir(f"/{index}", 0o755)
    paths = [f"/{index}/file" for index in range(100)]
    publish_files(client, paths, size=1)
    root = cluster.mount_volume()
    descriptors = [os.open(root + path, os.O_RDONLY) for path in paths]

    def measure_request_rate():
        initial_counts = collections.Counter(cluster.get_counters()["request_counts"])
        start_time = time.monotonic()
        time.sleep(5)
        counts = collections.Counter(cluster.get_counters()["request_counts"]) - initial_counts
        # The proxy sends one renew_leases to each set for each heartbeat.
        relay_count = min(counts["renew_leases"], SET_COUNT * counts["heartbeat"])
        operations = ("heartbeat", "renew_leases", "renew_handles", "get_many_attributes", "read_chunk")
        rate = (sum(counts[name] for name in operations) - relay_count) / (time.monotonic() - start_time)
        log(f"the mount sends {rate:.1f} requests a second", dict(counts))
        return rate

    if not wait_until(lambda: measure_request_rate() <= 2, 90):
        return ["the mount sends over 2 requests a second"]
    write_file(cluster.mount_volume() + paths[0], b"changed")
    return [] if os.pread(descriptors[0], 64, 0) == b"changed" else ["an open file lacks another mount's write"]


run_test(list_violations)
