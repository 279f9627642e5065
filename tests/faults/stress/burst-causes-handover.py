"""A leader whose clients' requests wait in its queue does not hand over as `unreachable`, which repeats the burst.

Promise: R6: a burst only delays (docs/guarantees.md).

Trigger: 20 library sessions publish one file each through a rate-limited queue, in which one request takes 3 s.
With --control, the rate is not limited.
"""
# Properties: seconds=15
from harness import IS_CONTROL, Cluster, run_test, start_thread, wait_until
from harness.queues import create_queues, set_queue_rates

SESSION_COUNT, FILE_SIZE, TRANSFER_SECONDS = 20, 30000, 3


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(3)
    create_queues(cluster.list_nodes("server"))
    clients = [cluster.connect_client(raises_errors=True) for _ in range(SESSION_COUNT)]
    for index, client in enumerate(clients):
        client.publish_file(f"/output-{index}")
    set_queue_rates(1e9 if IS_CONTROL else FILE_SIZE / TRANSFER_SECONDS)
    for index, client in enumerate(clients):
        start_thread(client.publish_file, f"/output-{index}", bytes(FILE_SIZE))

    def has_handed_over():
        return any("cause=SLOW_CAUSE_UNREACHABLE" in node.read_log() for node in cluster.list_nodes("server"))

    return wait_until(has_handed_over, 15) and "the leader handed over as unreachable"


run_test(check_promise)
