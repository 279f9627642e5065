"""The configuration servers cannot open connections to a draining set. Its heartbeats still arrive.
The status must report that the move makes no progress. With --control, no connection is blocked.
"""

# Properties: seconds=40
from harness import IS_CONTROL, Cluster, block_connections, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    if not IS_CONTROL:
        sources = [cluster[name] for name in cluster.list_members(1)]
        block_connections([(node, source) for node in cluster.list_store_members() for source in sources])
    cluster.run_checked("drain-set", 1)

    def is_finished_or_reported():
        status = cluster.get_status()
        return status["balanced"] or (status["health"] != "healthy" and status["warnings"])

    if not wait_until(is_finished_or_reported, 30, 1):
        cluster.run_admin("status", "--check")
        status = cluster.get_status()
        return f"after 30 s: {cluster.describe_sets()}; health={status['health']} warnings={status['warnings']}"


run_test(check_promise)
