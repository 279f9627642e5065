"""A server is retired with remove-server, and erasing its replica takes 8 s. strace delays its unlink calls, which
stands for a large disk. With --control, nothing is delayed. With --expired, the erasure outlasts replacement_delay.
"""
import subprocess
import sys
import time

# Properties: seconds=20 variant=expired
from harness import IS_CONTROL, Cluster, make_content, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    if "--expired" in sys.argv:
        cluster.store_settings["replacement_delay"] = "1s"
    cluster.create_volume(4, 1)
    require(cluster.connect_client().publish_file("/file", make_content("file", 1 << 20)) == 0, "publish failed")
    replica_set = cluster.get_set(1)
    node = cluster[next(name for name in replica_set["servers"] if name != replica_set["leader"])]
    if not IS_CONTROL:
        tracer = subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-e",
                "trace=unlink,unlinkat",
                "-e",
                "inject=unlink,unlinkat:delay_enter=2000000",
                "-p",
                str(node.process.pid),
            ]
        )
        time.sleep(1)
    cluster.run_checked("remove-server", node.name)
    require(wait_until(lambda: "erasing the data" in node.read_log(), 30), "the server did not erase its replica")
    time.sleep(8)
    if not IS_CONTROL:
        tracer.terminate()
    time.sleep(5)
    require(node.is_running(), "the removed server has exited")
    cluster.run_admin("status", "--servers")
    cluster.start_servers(3)
    cluster.run_admin("add-servers")
    state = next((server["state"] for server in cluster.get_status()["servers"] if server["name"] == node.name), None)
    if state != "removed":
        return (
            f"{node.name} has run without interruption since remove-server, and add-servers without names made it a"
            f" {state}"
        )


run_test(check_promise)
