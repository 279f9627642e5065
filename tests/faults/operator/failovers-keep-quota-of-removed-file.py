"""A file that fills its project's quota is removed, and a smaller one is written. That write must succeed.

Trigger: the set's leader is restarted every 10 s. With --control, it keeps running.
"""
# Properties: seconds=55
import errno
import threading

from harness import IS_CONTROL, MIB, Cluster, require, run_test, start_thread


def restart_leader(cluster):
    leader = cluster[require(cluster.get_leader(), "the set has no leader")]
    leader.stop()
    leader.start()


def restart_leaders(cluster, stop_event):
    while not stop_event.wait(10):
        restart_leader(cluster)


def check_write():
    cluster = Cluster("45s")
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/project", "--max-bytes", "8MiB")
    client, stop_event = cluster.connect_client(), threading.Event()
    require(client.publish_file("/project/old", b"o" * (7 * MIB)) == 0, "shoal_publish failed")
    if not IS_CONTROL:
        restart_leader(cluster)
        start_thread(restart_leaders, cluster, stop_event)
    require(client.unlink("/project/old") == 0, "shoal_unlink failed")
    result = client.publish_file("/project/new", b"n" * (4 * MIB))
    stop_event.set()
    return result != 0 and f"the write gave {errno.errorcode[-result]}"


run_test(check_write)
