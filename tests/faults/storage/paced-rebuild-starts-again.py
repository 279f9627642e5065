"""A rebuild ends and the set becomes healthy, although clients overwrite faster than the new member receives.

Promise: a destroyed replica "is rebuilt from the others, or replaced by a spare" (docs/guarantees.md; D6, C5).

Trigger: a set of 256 MiB holds 160 MiB. The spare receives 4 MiB/s, and 48 threads overwrite 12 MiB/s in all. With
--control, there are no overwrites. COPY_MBIT sets another rate of the link.
"""
# Properties: seconds=150
import os
import time

from harness import IS_CONTROL, MIB, BridgedCluster, log, publish_files, run_command, run_test, start_thread, wait_until

FILE_COUNT, WRITER_COUNT = 160, 48
COPY_MBIT = int(os.environ.get("COPY_MBIT", 34))


def check_promise():
    cluster = BridgedCluster(3, capacity="256MiB")
    client = cluster.connect_client()
    publish_files(client, [f"/file-{index}" for index in range(FILE_COUNT)], MIB)
    (spare_name,) = cluster.start_servers(1)
    cluster.run_checked("add-servers")
    run_command(*f"tc qdisc add dev v{spare_name} root tbf rate {COPY_MBIT}mbit burst 512k latency 20ms".split())
    content = os.urandom(MIB)

    def overwrite_file(index):
        for _ in range(500):
            client.write_file(f"/file-{index}", content)
            time.sleep(136 / COPY_MBIT)

    def count_attempts():
        return cluster[spare_name].read_log().partition("raft: rebuilt")[2].count("raft: rebuilding")

    for index in range(0 if IS_CONTROL else WRITER_COUNT):
        start_thread(overwrite_file, index)
        time.sleep(0.05)
    lost_name = cluster.list_members()[-1]
    cluster.stop_nodes(lost_name)
    cluster.run_checked("remove-server", lost_name)
    wait_until(lambda: cluster.get_set(1)["health"] == "healthy" or count_attempts() >= 2, 170, 1)
    log(cluster[spare_name].read_log())
    health = cluster.get_set(1)["health"]
    log(outcome := f"the set is {health}, and the rebuild started again {count_attempts()} times")
    return health != "healthy" and count_attempts() > 0 and outcome


run_test(check_promise)
