"""One remaining set is nearly full. A drain must be refused, or finish."""
# Properties: seconds=90
import os
import time

from harness import IS_CONTROL, MIB, LocalCluster, log, make_directory_on_set, run_test


def check_promise():
    cluster = LocalCluster(9, memory="32MiB", capacity="64MiB", widening_threshold=64)
    client, content = cluster.connect_client(), os.urandom(MIB)
    directory = make_directory_on_set(cluster, client, "directory", 1)
    files = [
        client.open_file(f"{directory}/{index}", os.O_WRONLY | os.O_CREAT) for index in range(5 if IS_CONTROL else 28)
    ]
    for index in range(1100):
        assert client.publish_file(f"/{index}", content[:65536]) == 0
    for file in files:
        assert client.library.pwrite(file, content, MIB, 0) == MIB and client.library.close(file) == 0
    time.sleep(2)
    log("before the drain:", cluster.describe_sets())
    if cluster.run_admin("drain-set", 3).returncode != 0:
        return None
    if not cluster.wait_for_balance(75):
        return f"the drain was accepted and does not finish on an idle volume: {cluster.describe_sets()}"


run_test(check_promise)
