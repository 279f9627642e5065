"""Retires all three servers one by one (docs/administration.md) while a mount and a library client are idle.

With --control, both read a file after each step.
"""
import signal
import subprocess
import time

# Properties: seconds=120
from harness import IS_CONTROL, Cluster, log, require, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client()
    require(client.publish_file("/file", b"content") == 0, "publish failed")
    mount_point = cluster.mount_volume()

    def read_with_both_clients():
        result = subprocess.run(["timeout", "-s", "KILL", "30", "cat", mount_point + "/file"], capture_output=True)
        return [result.stdout or result.stderr, client.read_file("/file")]

    require(read_with_both_clients() == [b"content"] * 2, "the first read failed")
    time.sleep(50)
    cluster.start_servers(3)  # Also adds them to `servers` in client.toml.
    cluster.run_checked("add-servers", "--spares", 3)
    for name in ("s1", "s2", "s3"):
        cluster.run_checked("remove-server", name)
        require(cluster.wait_until_healthy(), "the replacement did not finish")
        time.sleep(5)
        if IS_CONTROL:
            read_with_both_clients()
        cluster[name].stop(signal.SIGTERM)
    require(cluster.connect_client().read_file("/file") == b"content", "a new client cannot read")
    for _ in range(2):
        log("mount and library:", results := read_with_both_clients())
    if results != [b"content"] * 2:
        return "the volume is healthy, but clients that were idle during the replacement time out on every call"


run_test(check_promise)
