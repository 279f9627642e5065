"""Empty servers have the names and the addresses of two former members, which may still run behind a partition. The
revived set serves only once their witness leases of 25 s have expired.
"""
# Properties: seconds=40
import time

from harness import Cluster, publish_files, require, run_test

WITNESS_LEASE_SECONDS = 25


def check_delay():
    cluster = Cluster("120s")
    cluster.create_volume(3)
    publish_files(cluster.connect_client(), ["/before-revival"])
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(1))
    start_time = time.monotonic()
    cluster.revive_set(1, survivor, lost_members)
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    publish_files(cluster.connect_client(), ["/after-revival"])
    elapsed_seconds = time.monotonic() - start_time
    return elapsed_seconds < WITNESS_LEASE_SECONDS and f"the revived set serves after {elapsed_seconds:.1f} s"


run_test(check_delay)
