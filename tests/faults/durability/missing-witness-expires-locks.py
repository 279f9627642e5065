"""A live client keeps its lock while its set refuses all clients for lack of a witness.

Promise: locks "survive failover, migration and a restart of all servers" (F9).

Trigger: a volume of one set loses a member and the store for 70 s, and so refuses its clients for the last 45 s. With
--control, the whole set is down for that time.
"""
# Properties: seconds=85
import fcntl
import os
import time

from harness import IS_CONTROL, Cluster, require, run_test

OUTAGE_SECONDS = 70


def check_lock():
    cluster = Cluster("5m")
    cluster.create_volume(3)
    holder, other_client = cluster.connect_client(), cluster.connect_client()
    require(holder.publish_file("/file") == 0, "shoal_publish failed")
    files = [client.open_file("/file", os.O_RDWR) for client in (holder, other_client)]
    require(holder.library.lock_file(files[0], fcntl.F_WRLCK, 0) == 0, "a free lock was refused")
    members = [cluster[name] for name in cluster.list_members(1)]
    stopped_nodes = cluster.list_store_members() + (members if IS_CONTROL else members[:1])
    cluster.stop_nodes(*(node.name for node in stopped_nodes))
    time.sleep(OUTAGE_SECONDS)
    for node in stopped_nodes:
        node.start()
    require(cluster.wait_until_healthy(), "the volume is not healthy")
    return other_client.library.lock_file(files[1], fcntl.F_WRLCK, 0) == 0 and "another client got the held lock"


run_test(check_lock)
