"""Renames a file with NOREPLACE onto existing names in 12 directories on two sets. With --control the volume has one
set.
"""
# Properties: seconds=10 timeout=170
from harness import IS_CONTROL, BridgedCluster, log, run_test


def check_promise():
    cluster = BridgedCluster(3 if IS_CONTROL else 6)
    client = cluster.connect_client(raises_errors=True)

    client.publish_file("/source", b"")
    change_count = 0
    for index in range(12):
        client.mkdir(f"/directory{index}", 0o755)
        client.publish_file(f"/directory{index}/target", b"")
        change_time = client.get_times("/source")[1]
        try:
            client.rename("/source", f"/directory{index}/target", 1)
            raise RuntimeError("the rename succeeded")
        except FileExistsError:
            change_count += client.get_times("/source")[1] != change_time
    log(f"{change_count} of 12 failed renames changed the ctime")
    return change_count


run_test(check_promise)
