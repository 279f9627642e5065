"""One bit of a buffered key flips in the leader's memory, which then flushes its index. The name must still exist.

With --control, no bit flips.
"""
# Properties: seconds=10 timeout=170
import time

from harness import IS_CONTROL, MIB, Cluster, count_read_results, flip_bit_in_memory, publish_files, run_test

PATH = "/0-acknowledged-file-name"


def check_file():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    client = cluster.connect_client()
    publish_files(client, [PATH])
    time.sleep(1)  # For the third member's copy.
    if not IS_CONTROL:
        flip_bit_in_memory(cluster[cluster.get_leader()].process.pid, PATH[1:].encode())
    publish_files(client, ["/large"], 16 * MIB)
    time.sleep(4)  # An idle member flushes its index after that much log.
    counts = count_read_results(cluster, [PATH])
    return counts != {"intact": 1} and f"the acknowledged files are {counts}"


run_test(check_file)
