"""Concurrent overwrites on a set that is 85% full wait through an outage of 42 s. They must all succeed.

With --control, the outage is shorter than the 40 s for which a call waits for space.
"""
# Properties: seconds=55
import collections
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, Cluster, get_call_result, run_test


def check_overwrites():
    cluster = Cluster("5m", capacity="94MiB")
    cluster.create_volume(3)
    content, calls = os.urandom(MIB), []
    for index, client in enumerate([cluster.connect_client(raises_errors=True) for _ in range(8)] * 10):
        client.publish_file(f"/file{index}", content)
        calls.append((client.library.write_range, client.open_file(f"/file{index}", os.O_RDWR), content, 0))
    cluster.stop_nodes(*cluster.server_names)
    results = ThreadPoolExecutor(len(calls)).map(lambda call: get_call_result(*call), calls)
    time.sleep(10 if IS_CONTROL else 42)
    for name in cluster.server_names:
        cluster[name].start()
    counts = collections.Counter(results)
    return set(counts) != {"success"} and f"the overwrites gave {dict(counts)}"


run_test(check_overwrites)
