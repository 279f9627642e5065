"""A set without slots is down while a mount sets a wide directory's time. With --control that set keeps running."""
# Properties: seconds=20
import os
import time

from harness import IS_CONTROL, Cluster, get_call_result, run_test, write_file


def check_utime():
    cluster = Cluster("60s")
    cluster.start_store()
    cluster.start_servers(6)
    cluster.run_checked("create-volume", "--widening-threshold", 16)
    cluster.wait_until_healthy()
    creator = cluster.mount_volume()
    for index in range(40):
        write_file(f"{creator}/directory/file-{index}", b"x")
    time.sleep(2)
    cluster.run_checked("rebalance", "pause")
    added_servers = cluster.start_servers(3)
    cluster.run_checked("add-servers")
    cluster.wait_until_healthy()
    setter = cluster.mount_volume(config=cluster.write_client_config("8s"))
    if not IS_CONTROL:
        cluster.stop_nodes(*added_servers)
    result = get_call_result(os.utime, setter + "/directory", (5, 5))
    return result != "success" and f"utime gave {result}"


run_test(check_utime)
