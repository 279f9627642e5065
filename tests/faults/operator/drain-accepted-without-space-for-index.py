"""Two sets are each 16% full of content and 33% full of extended attributes, which are stored in the index. One is
drained.

With --control, the same bytes are file content.
"""
import os
import subprocess
import time

# Properties: seconds=130
from harness import IS_CONTROL, Cluster, log, make_content, require, run_test, wait_until

VALUE_SIZE = 60_000


def check_promise():
    cluster = Cluster()
    cluster.start_store()
    for _ in range(6):
        node = cluster.create_node("server")
        os.mkdir(node.data_directory)
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", node.data_directory])
        node.data_directory += "/data"
        node.start()
    cluster.write_client_settings()
    require(wait_until(lambda: len(cluster.get_status().get("servers", [])) == 6, 30), "the servers did not register")
    cluster.run_checked("create-volume")
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    client = cluster.connect_client()
    require(all(client.mkdir(f"/d{index}", 0o755) == 0 for index in range(1000)), "mkdir failed")
    paths = [f"/d{index % 1000}/f{index}" for index in range(3400)]
    for path in paths:
        value = make_content(path, VALUE_SIZE)
        require(client.publish_file(path, bytes(28_000) + (value if IS_CONTROL else b"")) == 0, "publish failed")
        if not IS_CONTROL:
            result = client.setxattr(path.encode(), b"user.value", value, VALUE_SIZE, 0)
            require(result == 0, f"setxattr returned {result}")
    time.sleep(4)
    cluster.run_admin("status", "--servers")
    if cluster.run_admin("drain-set", 2).returncode != 0:
        return None
    if cluster.run_admin("rebalance", "wait", "--timeout", "25s", is_quiet=True).returncode == 0:
        return None
    cluster.run_admin("drain-set", 2, "--cancel")
    cluster.run_checked("rebalance", "pause")
    time.sleep(20)
    log("results of 3 unlinks:", [client.unlink(path) for path in paths[:3]])
    cluster.run_admin("status")
    for name in cluster.get_set(1)["servers"]:
        log("restarting", name, "whose last log line is:", cluster[name].read_log().strip().splitlines()[-1])
        cluster[name].stop()
        cluster[name].start()
    time.sleep(15)
    results = [client.unlink(path) for path in paths[3:6]]
    log("results of 3 unlinks:", results)
    cluster.run_admin("status")
    return (
        f"drain-set was accepted and cannot finish; after a restart of set 1, {3 - results.count(0)} of 3 unlinks fail"
    )


run_test(check_promise)
