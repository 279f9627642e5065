"""A member is down, and another shuts down cleanly and reboots. The set has a majority again, and must serve.

With --control, that member restarts without a reboot.
"""
# Properties: seconds=25
import signal

from harness import IS_CONTROL, Cluster, remove_host_marks, require_within, run_test


def check_service():
    cluster = Cluster("20s")
    cluster.create_volume(3)
    client = cluster.connect_client()
    cluster.connect_client("60s", raises_errors=True).publish_file("/before")
    _, rebooted, dead = (cluster[name] for name in cluster.list_members())
    dead.stop()
    rebooted.stop(signal.SIGTERM)
    require_within(lambda: not cluster.get_set(1)["leader"], 60, "the leader has resigned")
    if not IS_CONTROL:
        remove_host_marks(rebooted.data_directory)
    rebooted.start()
    result = client.publish_file("/after")
    return result != 0 and f"two members run, but a publish gave {result=}"


run_test(check_service)
