"""A recovery continues its scans after a failover of the configuration store.

The store restarts each time that its leader has read less than one scan of the volume. With --control, it never does.
"""
# Properties: seconds=70
import concurrent.futures

from harness import IS_CONTROL, MIB, Cluster, log, require, require_within, run_test, start_thread
from harness.network import format_set
from harness.set_link import Link

FILE_COUNT = 16000
BYTES_PER_LEADER = 3 * MIB  # The names alone exceed this.
MAX_FAILOVER_COUNT = 20


def check_recovery():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    with concurrent.futures.ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda index: client.publish_file(f"/{index:0240}"), range(FILE_COUNT)))
    client.disconnect()
    store_nodes = cluster.list_store_members()
    link = Link([node.address for node in cluster.list_nodes("server")], format_set(node.port for node in store_nodes))
    link.bytes_per_second = MIB

    def restart_store():
        cluster.stop_nodes(*(node.name for node in store_nodes))
        link.byte_count = 0
        for node in store_nodes:
            node.start()

    def has_finished():
        return any("finished phase RESUMING" in node.read_log() for node in store_nodes)

    restart_store()
    require(cluster.wait_until_healthy(), "the restarted store is not healthy")
    start_thread(cluster.run_admin, "fsck", "--repair", "--force")
    for failover_count in range(MAX_FAILOVER_COUNT):
        require_within(lambda: has_finished() or (link.byte_count > BYTES_PER_LEADER and not IS_CONTROL), 120, "a scan")
        if has_finished():
            log(f"{failover_count=}")
            require(IS_CONTROL or failover_count >= 2, "the scans were too short")
            return cluster.run_admin("fsck").returncode != 0 and "fsck is not clean"
        restart_store()
    return f"the recovery has not ended after {MAX_FAILOVER_COUNT} failovers"


run_test(check_recovery)
