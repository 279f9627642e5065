"""Two members of a set are being replaced, and the spares are slow (paused). Both members restart at new addresses,
one after the other.

With --control, no replacement is in progress.
"""
import signal
import time

# Properties: seconds=100
from harness import IS_CONTROL, Cluster, log, require, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(5, 2)
    client = cluster.connect_client()
    require(client.publish_file("/file", b"content") == 0, "publish failed")
    replica_set = cluster.get_set(1)
    spares = [node for node in cluster.list_nodes("server") if node.name not in replica_set["servers"]]
    moved_names = [name for name in replica_set["servers"] if name != replica_set["leader"]]
    # The pause stands for a rebuild that takes hours.
    for node in spares:
        node.process.send_signal(signal.SIGSTOP)
    for name in [] if IS_CONTROL else moved_names:
        cluster.run_with_paused_spares(spares, "replace-server", name)
    for name in moved_names:
        require(client.publish_file("/file", name.encode()) == 0, "publish failed")
        cluster[name].stop(signal.SIGTERM)
        cluster[name].port = cluster.allocate_port()
        cluster[name].start()
        cluster.write_client_settings()
        log(name, "is now at", cluster[name].address, "and a publish returns", client.publish_file("/file", b"content"))
        time.sleep(12)
    for node in spares:
        node.process.send_signal(signal.SIGCONT)
    if not cluster.wait_until_healthy(60):
        cluster.run_admin("status")
        cluster.run_admin("status", "--servers")
        cluster.run_admin("revive-set", 1, "--dry-run")
        return "all five servers run with their disks, but the set has no leader after 60 s"


run_test(check_promise)
